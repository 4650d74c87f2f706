/** Durable file writes, JSON files and JSON Lines input. */
package com.finchpost.files;
