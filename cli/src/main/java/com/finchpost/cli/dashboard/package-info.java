/** The operator's web dashboard. Its page is in web/dashboard/static. */
package com.finchpost.cli.dashboard;
