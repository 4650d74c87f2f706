/** The commands for operators and moderators. */
package com.finchpost.cli.operator;
