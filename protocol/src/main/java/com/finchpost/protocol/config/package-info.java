/** The configuration files of clients and writers. */
package com.finchpost.protocol.config;
