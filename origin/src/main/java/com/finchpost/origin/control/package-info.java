/** The replicated state other than records: keys, credentials, invitations and the directory. */
package com.finchpost.origin.control;
