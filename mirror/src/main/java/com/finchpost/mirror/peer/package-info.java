/** A mirror's view of the other nodes. */
package com.finchpost.mirror.peer;
