/** Runs seeded fault schedules on a multi-process cluster; see docs/design/chaos.md. */
package com.finchpost.chaos;
