/** Record keys, mutations, and the layout and hashing of the Merkle trees. */
package com.finchpost.protocol.tree;
