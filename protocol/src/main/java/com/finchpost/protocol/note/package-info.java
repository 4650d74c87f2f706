/** Signed notes and their Ed25519 keys. */
package com.finchpost.protocol.note;
