/** The replicated origin node. */
package com.finchpost.origin;
