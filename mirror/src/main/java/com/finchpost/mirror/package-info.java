/** The volunteer mirror node. */
package com.finchpost.mirror;
