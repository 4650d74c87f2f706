/** Both sides of the repair protocol, which moves only the hashes and records that differ. See docs/repair.md. */
package com.finchpost.replica.repair;
