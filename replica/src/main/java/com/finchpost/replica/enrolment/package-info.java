/** The messages by which a mirror joins the directory and updates its entry. */
package com.finchpost.replica.enrolment;
