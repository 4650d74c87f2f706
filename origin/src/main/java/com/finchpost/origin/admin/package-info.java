/** The operator's HTTP API and its client. */
package com.finchpost.origin.admin;
