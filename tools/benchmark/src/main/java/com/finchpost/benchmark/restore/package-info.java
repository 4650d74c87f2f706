/** The duration of a restore from an archive. */
@NullMarked
package com.finchpost.benchmark.restore;

import org.jspecify.annotations.NullMarked;
