// One stage of a bare ring under closed-loop chat, as the practical roofline of a set of machines.
// It has plain TCP, no transform and no routing, and a queued pass starts when the previous one was due.
// The delays and sizes are those of the default configuration. compare_hosts.py builds, starts and kills it.
//
//   bare_chat_ring STAGE LISTEN_IPV4 PORT SUCCESSOR_IPV4 LOAD_AT START_AT END_AT < LENGTHS
//
// The three times are Unix seconds. Stage 0 reads the prompt and output tokens of one request from each line.
// At END_AT it prints JSON: its counts since START_AT, and the first-token times, gaps and longest gaps in seconds.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { STREAM_COUNT = 15, CHUNK_POSITIONS = 4, ACTIVATION_BYTES = 65536, QUEUE_SIZE = 4096 };
enum { WINDOW_POSITIONS = 96, MAX_ROW_COUNT = 1 << 16, MAX_SAMPLE_COUNT = 1 << 20 };
typedef struct {
  int stream, count, is_last, lane;
  double at;
} Frame;  // Lane 0 is decode, lane 1 is prefill.
typedef struct {
  Frame frames[QUEUE_SIZE];
  unsigned head, tail;
  pthread_cond_t changed;
} Queue;
static Queue inputs[2], outputs[2];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int stage, in_flight, sockets[2], rows[MAX_ROW_COUNT][2], row_count, request_count, token_count, position_count;
static struct {
  int unsent, remaining, has_token;
  double at, longest;
} streams[STREAM_COUNT];
static double start, end;
typedef struct {
  double values[MAX_SAMPLE_COUNT];
  int count;
} Samples;
static Samples first_tokens, gaps, longest_gaps;

static void add_sample(Samples* samples, double value) {
  if (value > 0 && samples->count < MAX_SAMPLE_COUNT) samples->values[samples->count++] = value;
}

static double get_time(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

static void sleep_until(double at) {
  struct timespec t = {at, (at - (long)at) * 1e9};
  clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &t, 0);
}

static void push_input(Frame f) {
  f.at = get_time();
  inputs[f.lane].frames[inputs[f.lane].tail++ % QUEUE_SIZE] = f;
  pthread_cond_signal(&inputs[0].changed);
}

static void send_chunks(void) {  // Shortest remaining prompt first.
  while (in_flight < WINDOW_POSITIONS) {
    int best = -1;
    for (int i = 0; i < STREAM_COUNT; i++)
      if (streams[i].unsent && (best < 0 || streams[i].unsent < streams[best].unsent)) best = i;
    if (best < 0) return;
    int count = streams[best].unsent < CHUNK_POSITIONS ? streams[best].unsent : CHUNK_POSITIONS;
    streams[best].unsent -= count, in_flight += count;
    push_input((Frame){best, count, !streams[best].unsent, 1});
  }
}

static void start_request(int stream) {
  int* row = rows[request_count++ % row_count];
  add_sample(&longest_gaps, streams[stream].longest);
  streams[stream] = (__typeof__(streams[0])){.unsent = row[0], .remaining = row[1], .at = get_time()};
}

static void finish_frame(Frame f) {
  double now = get_time();
  int is_measured = now >= start && now < end;
  __auto_type s = &streams[f.stream];
  if (f.lane) in_flight -= f.count, position_count += is_measured * f.count;
  if (f.is_last) {
    if (is_measured) {
      token_count++;
      if (s->has_token) {
        add_sample(&gaps, now - s->at);
        if (now - s->at > s->longest) s->longest = now - s->at;
      } else
        add_sample(&first_tokens, now - s->at);
    }
    s->at = now, s->has_token = 1;
    if (--s->remaining > 0)
      push_input((Frame){f.stream, 1, 1, 0});
    else
      start_request(f.stream);
  }
  send_chunks();
}

static void* receive_frames(void* argument) {
  char* buffer = malloc(CHUNK_POSITIONS * ACTIVATION_BYTES);
  Frame f;
  while (recv((long)argument, &f, sizeof f, MSG_WAITALL) == sizeof f) {
    if (stage) recv((long)argument, buffer, f.count * ACTIVATION_BYTES, MSG_WAITALL);
    pthread_mutex_lock(&lock);
    if (stage)
      push_input(f);
    else
      finish_frame(f);
    pthread_mutex_unlock(&lock);
  }
  return 0;
}

static void* send_frames(void* argument) {
  Queue* q = &outputs[(long)argument];
  Frame* buffer = calloc(1, sizeof(Frame) + CHUNK_POSITIONS * ACTIVATION_BYTES);
  for (;;) {
    pthread_mutex_lock(&lock);
    while (q->head == q->tail) pthread_cond_wait(&q->changed, &lock);
    *buffer = q->frames[q->head++ % QUEUE_SIZE];
    pthread_mutex_unlock(&lock);
    send(sockets[(long)argument], buffer, sizeof(Frame) + (stage < 7) * buffer->count * ACTIVATION_BYTES, MSG_NOSIGNAL);
  }
}

static void* run_device(void* argument) {
  prctl(PR_SET_TIMERSLACK, 1);
  for (double free_at = 0;;) {
    pthread_mutex_lock(&lock);
    while (inputs[0].head == inputs[0].tail && inputs[1].head == inputs[1].tail)
      pthread_cond_wait(&inputs[0].changed, &lock);
    Queue* q = &inputs[inputs[1].head != inputs[1].tail];
    Frame f = q->frames[q->head++ % QUEUE_SIZE];
    pthread_mutex_unlock(&lock);
    sleep_until(free_at = (f.at > free_at ? f.at : free_at) + (f.lane ? f.count * 50e-6 : 5e-3));
    pthread_mutex_lock(&lock);
    q = &outputs[f.lane];
    q->frames[q->tail++ % QUEUE_SIZE] = f;
    pthread_cond_signal(&q->changed);
    pthread_mutex_unlock(&lock);
  }
}

static void print_samples(const char* name, Samples* samples) {
  printf(",\"%s\":[", name);
  for (int i = 0; i < samples->count; i++) printf("%s%.3f", i ? "," : "", samples->values[i]);
  printf("]");
}

static int connect_with_retries(struct sockaddr_in* address) {
  for (int one = 1;; usleep(100000)) {
    int descriptor = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    if (!connect(descriptor, (void*)address, sizeof *address)) return descriptor;
    close(descriptor);
  }
}

int main(int count, char** arguments) {
  if (count != 8) return fputs("expected 7 arguments: see the head of bare_chat_ring.c\n", stderr), 2;
  stage = atoi(arguments[1]), start = atof(arguments[6]), end = atof(arguments[7]);
  while (!stage && row_count < MAX_ROW_COUNT && scanf("%d %d", rows[row_count], rows[row_count] + 1) == 2) row_count++;
  if (!stage && !row_count) return fputs("expected request lengths on standard input\n", stderr), 2;
  int listener = socket(AF_INET, SOCK_STREAM, 0), one = 1;
  pthread_t thread;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
  struct sockaddr_in address = {AF_INET, htons(atoi(arguments[3]))};
  inet_pton(AF_INET, arguments[2], &address.sin_addr);
  if (bind(listener, (void*)&address, sizeof address) || listen(listener, 8)) return perror("listen"), 1;
  inet_pton(AF_INET, arguments[4], &address.sin_addr);
  for (long lane = 0; lane < 2; lane++) {
    sockets[lane] = connect_with_retries(&address);
    pthread_create(&thread, 0, send_frames, (void*)lane);
  }
  for (int lane = 0; lane < 2; lane++) pthread_create(&thread, 0, receive_frames, (void*)(long)accept(listener, 0, 0));
  pthread_create(&thread, 0, run_device, 0);
  if (!stage) {
    sleep_until(atof(arguments[5]));
    pthread_mutex_lock(&lock);
    for (int i = 0; i < STREAM_COUNT; i++) start_request(i);
    send_chunks();
    pthread_mutex_unlock(&lock);
    sleep_until(end);
    pthread_mutex_lock(&lock);
    for (int i = 0; i < STREAM_COUNT; i++) add_sample(&longest_gaps, streams[i].longest);
    printf("{\"token_count\":%d,\"prompt_position_count\":%d", token_count, position_count);
    print_samples("first_tokens", &first_tokens);
    print_samples("gaps", &gaps);
    print_samples("longest_gaps", &longest_gaps);
    puts("}");
    fflush(stdout);
  }
  pause();
}
