/** What a client remembers: its trust root, version floor, mirror history and directory. */
package com.finchpost.client.state;
