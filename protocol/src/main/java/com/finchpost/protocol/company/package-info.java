/** Maps host names, scores and reviews to record keys. */
package com.finchpost.protocol.company;
