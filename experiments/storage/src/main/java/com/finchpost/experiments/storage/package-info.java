/** The rejected sides of journal/storage-engine.md and journal/compression.md. */
package com.finchpost.experiments.storage;
