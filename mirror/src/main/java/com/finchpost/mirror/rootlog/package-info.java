/**
 * A volunteer's two roles in the public log of roots: a mirror's copy of it, and a witness, which runs without a mirror.
 * Neither is on the path of a lookup.
 */
package com.finchpost.mirror.rootlog;
