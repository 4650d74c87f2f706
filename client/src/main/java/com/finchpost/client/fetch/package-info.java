/** Single verified requests to one node. */
package com.finchpost.client.fetch;
