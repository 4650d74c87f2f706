/** Connects sync to the store, and keeps the store within the disk quota. */
package com.finchpost.mirror.storage;
