/** The commands of a volunteer who runs a mirror. */
package com.finchpost.cli.mirror;
