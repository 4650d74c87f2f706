/** An upper bound on the present that does not depend on the device clock. */
package com.finchpost.client.time;
