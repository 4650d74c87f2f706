/** Which nodes can supply each shard, and how well: the shared knowledge of forwarding, repair and the time relay. */
package com.finchpost.mirror.holder;
