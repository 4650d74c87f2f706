/** The write API. */
package com.finchpost.origin.write;
