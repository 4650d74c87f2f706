/** The files that describe a network and configure a node. */
package com.finchpost.origin.config;
