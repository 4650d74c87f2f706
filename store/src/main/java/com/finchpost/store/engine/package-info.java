/** RocksDB access and configuration. Internal to the store module. */
package com.finchpost.store.engine;
