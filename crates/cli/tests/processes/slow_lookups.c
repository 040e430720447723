// Makes each lookup of `localhost` take LOOKUP_SECONDS, as when a resolver's first server is dead.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
  __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
  if (name && !strcmp(name, "localhost")) sleep(atoi(getenv("LOOKUP_SECONDS")));
  return real(name, service, hints, found);
}
