// An LD_PRELOAD library that adds CLOCK_STEP_SECONDS to CLOCK_REALTIME from the Unix time CLOCK_STEP_AT onward.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static int (*read_real_clock)(clockid_t, struct timespec *);
static long step_at_second;
static long step_seconds;

__attribute__((constructor)) static void read_settings(void) {
  read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
  step_at_second = atol(getenv("CLOCK_STEP_AT"));
  step_seconds = atol(getenv("CLOCK_STEP_SECONDS"));
}

int clock_gettime(clockid_t clock_id, struct timespec *reading) {
  int status = read_real_clock(clock_id, reading);
  if (status == 0 && clock_id == CLOCK_REALTIME && reading->tv_sec >= step_at_second) {
    reading->tv_sec += step_seconds;
  }
  return status;
}
