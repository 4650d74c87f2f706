/** Fault injection for the processes, disks and links of a local cluster, and the scenarios that combine it. */
package com.finchpost.chaos.fault;
