/** What a mirror tells its operator. */
package com.finchpost.mirror.status;
