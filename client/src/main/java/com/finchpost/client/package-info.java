/** Verified lookups, mirror selection and writes. */
package com.finchpost.client;
