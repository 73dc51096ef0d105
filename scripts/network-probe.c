// Measures the round trips of a network under the traffic pattern of a fleet, without Flotilla.
//
//   cc -O2 -o network-probe network-probe.c -lm
//   network-probe                                  serves on port 9800
//   network-probe RATE SECONDS CLIENTS HOST...     each client connects to each HOST
//
// Requests of 600 bytes are sent at Poisson times on random connections. A response has 1,800 bytes,
// which three tail readers would receive. The last line has the count of responses, the count of
// requests without one, and the percentiles of the round trip after the first fifth of the time.
#define _GNU_SOURCE
#include <err.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { REQUEST_BYTES = 600, RESPONSE_BYTES = 1800, MAX_DESCRIPTORS = 65536, MAX_EVENTS = 256 };
static const char PORT[] = "9800";

// The incomplete message of each connection. A message starts with its scheduled time.
static struct { int size; char bytes[RESPONSE_BYTES]; } messages[MAX_DESCRIPTORS];
static int poller;

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static int watch_socket(int descriptor) {
  if (descriptor < 0 || descriptor >= MAX_DESCRIPTORS) err(1, "descriptor=%d", descriptor);
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  messages[descriptor].size = 0;
  epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){EPOLLIN, {.fd = descriptor}});
  return descriptor;
}

// Listens if host is null, and connects otherwise.
static int open_socket(const char *host) {
  struct addrinfo *address, hints = {AI_PASSIVE, AF_INET, SOCK_STREAM};
  if (getaddrinfo(host, PORT, &hints, &address)) errx(1, "Cannot resolve host=%s", host);
  int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  if (host ? connect(descriptor, address->ai_addr, address->ai_addrlen)
           : bind(descriptor, address->ai_addr, address->ai_addrlen) || listen(descriptor, 4096))
    err(1, "host=%s port=%s", host ? host : "*", PORT);
  freeaddrinfo(address);
  return watch_socket(descriptor);
}

// Returns whether the connection's message of message_bytes is now complete.
static int read_message(int descriptor, int message_bytes) {
  int *size = &messages[descriptor].size;
  int count = read(descriptor, messages[descriptor].bytes + *size, message_bytes - *size);
  if (count <= 0) {
    close(descriptor);
    return 0;
  }
  *size = (*size + count) % message_bytes;
  return *size == 0;
}

static void serve_requests(void) {
  int listener = open_socket(NULL);
  for (struct epoll_event events[MAX_EVENTS];;) {
    for (int index = epoll_wait(poller, events, MAX_EVENTS, -1); --index >= 0;) {
      int descriptor = events[index].data.fd;
      if (descriptor == listener) watch_socket(accept(listener, NULL, NULL));
      else if (read_message(descriptor, REQUEST_BYTES))
        send(descriptor, messages[descriptor].bytes, RESPONSE_BYTES, MSG_NOSIGNAL);
    }
  }
}

static int compare_doubles(const void *left, const void *right) {
  return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

static void send_requests(double rate, double seconds, int *connections, int connection_count) {
  double *delays = malloc(sizeof(double) * (2 * rate * seconds + 1000));
  double start = get_seconds(), scheduled = start, end = start + seconds, sent;
  long count = 0, pending_count = 0;
  char request[REQUEST_BYTES] = {0};
  struct epoll_event events[MAX_EVENTS];
  for (double now; (now = get_seconds()) < end + 2;) {
    for (; scheduled <= now && scheduled < end; scheduled -= log(1 - drand48()) / rate) {
      memcpy(request, &scheduled, sizeof scheduled);
      send(connections[lrand48() % connection_count], request, REQUEST_BYTES, MSG_NOSIGNAL);
      pending_count++;
    }
    struct timespec timeout = {0, 1e9 * (scheduled < end ? fmin(scheduled - now, 0.1) : 0.1)};
    for (int index = epoll_pwait2(poller, events, MAX_EVENTS, &timeout, NULL); --index >= 0;) {
      if (!read_message(events[index].data.fd, RESPONSE_BYTES)) continue;
      memcpy(&sent, messages[events[index].data.fd].bytes, sizeof sent);
      pending_count--;
      if (sent > start + seconds / 5) delays[count++] = 1e3 * (get_seconds() - sent);
    }
  }
  qsort(delays, count, sizeof(double), compare_doubles);
  printf("responses %ld unanswered %ld p50_ms %.1f p99_ms %.1f\n", count, pending_count,
         delays[count / 2], delays[count * 99 / 100]);
}

int main(int argument_count, char **arguments) {
  poller = epoll_create1(0);
  if (argument_count == 1) serve_requests();
  int host_count = argument_count - 4;
  if (host_count < 1 || atof(arguments[1]) < 1 || atof(arguments[2]) < 1 || atoi(arguments[3]) < 1)
    errx(2, "usage: network-probe [RATE SECONDS CLIENTS HOST...], with numbers of at least 1");
  int connection_count = atoi(arguments[3]) * host_count;
  int *connections = malloc(sizeof(int) * connection_count);
  for (int index = 0; index < connection_count; index++)
    connections[index] = open_socket(arguments[4 + index % host_count]);
  srand48(getpid() + 1e6 * get_seconds());
  send_requests(atof(arguments[1]), atof(arguments[2]), connections, connection_count);
}
