// UDP proxy between the members, at the addresses of slots.py. Usage: proxy BASE_PORT
//
// Each line of the standard input sets the rule of one directed link, or routes the peers in PEER_MASK to the twin of SLOT:
//   SOURCE DESTINATION IS_BLOCKED DELAY_US JITTER_US LOSS DUPLICATION DUPLICATE_DELAY_US MAX_BYTES BYTES_PER_S
//   twin SLOT PEER_MASK
// At the end of the input it prints the most bytes that any link was offered in one second.
// Memory: MAX_QUEUED_PACKETS packets. Further ones are dropped.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { SLOT_COUNT = 40, TWIN_SLOT = 39, PORT_COUNT = 16, MAX_QUEUED_PACKETS = 400000, MAX_LINK_QUEUE_US = 200000 };
enum { LISTEN_NETWORK = 0x7f000001, ADVERTISED_NETWORK = 0x7f000101 };

typedef struct {
    int is_blocked, max_bytes;
    double delay_us, jitter_us, loss, duplication, duplicate_delay_us, bytes_per_s, busy_until_us;
    long offered_bytes;
} Link;

typedef struct {
    double due_us;
    long sequence;
    int source, destination, length;
    char *content;
} Packet;

static Link links[SLOT_COUNT][SLOT_COUNT];
// A binary heap, by due time and then by arrival.
static Packet queue[MAX_QUEUED_PACKETS];
static long queued_count, next_sequence, peak_bytes;
static int sockets[SLOT_COUNT], base_port, twinned_slot = -1;
static unsigned long twin_peers;

static double get_time_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static struct sockaddr_in get_address(int network, int slot) {
    return (struct sockaddr_in){AF_INET, htons(base_port + slot % PORT_COUNT), {htonl(network + slot / PORT_COUNT)}};
}

static int is_earlier(const Packet *left, const Packet *right) {
    return left->due_us < right->due_us || (left->due_us == right->due_us && left->sequence < right->sequence);
}

static void push_packet(double due_us, int source, int destination, const char *content, int length) {
    if (queued_count == MAX_QUEUED_PACKETS) return;
    Packet packet = {due_us, next_sequence++, source, destination, length, memcpy(malloc(length), content, length)};
    long index = queued_count++;
    for (; index && is_earlier(&packet, &queue[(index - 1) / 2]); index = (index - 1) / 2) queue[index] = queue[(index - 1) / 2];
    queue[index] = packet;
}

static Packet pop_packet(void) {
    Packet first = queue[0], last = queue[--queued_count];
    long index = 0;
    for (long child; (child = 2 * index + 1) < queued_count; index = child) {
        child += child + 1 < queued_count && is_earlier(&queue[child + 1], &queue[child]);
        if (!is_earlier(&queue[child], &last)) break;
        queue[index] = queue[child];
    }
    queue[index] = last;
    return first;
}

// Returns 0 at the end of the input.
static int read_rules(void) {
    static char text[1 << 20];
    static long length;
    long read_length = read(STDIN_FILENO, text + length, sizeof text - length - 1);
    if (read_length <= 0) return 0;
    text[length += read_length] = 0;
    char *line = text;
    for (char *end; (end = strchr(line, '\n')); line = end + 1) {
        int source, destination, offset;
        *end = 0;
        if (sscanf(line, "%d %d%n", &source, &destination, &offset) != 2) {
            sscanf(line, "twin %d %lu", &twinned_slot, &twin_peers);
            continue;
        }
        Link *link = &links[source][destination];
        sscanf(line + offset, "%d %lf %lf %lf %lf %lf %d %lf", &link->is_blocked, &link->delay_us, &link->jitter_us, &link->loss,
               &link->duplication, &link->duplicate_delay_us, &link->max_bytes, &link->bytes_per_s);
    }
    memmove(text, line, length -= line - text);
    return 1;
}

static void route_packet(double now_us, int source, int destination, const char *content, int length) {
    if (source == twinned_slot || source == TWIN_SLOT) {
        if (twinned_slot < 0 || (source == TWIN_SLOT) != (int)(twin_peers >> destination & 1)) return;
        source = twinned_slot;
    }
    int target = destination == twinned_slot && twin_peers >> source & 1 ? TWIN_SLOT : destination;
    Link *link = &links[source][destination];
    link->offered_bytes += length;
    if (link->is_blocked || (link->max_bytes && length > link->max_bytes) || drand48() < link->loss) return;
    double sent_us = now_us;
    if (link->bytes_per_s) {
        if (link->busy_until_us > now_us + MAX_LINK_QUEUE_US) return;
        sent_us = (link->busy_until_us > now_us ? link->busy_until_us : now_us) + length * 1e6 / link->bytes_per_s;
        link->busy_until_us = sent_us;
    }
    push_packet(sent_us + link->delay_us + link->jitter_us * drand48(), source, target, content, length);
    if (drand48() < link->duplication)
        push_packet(sent_us + link->delay_us + link->duplicate_delay_us * drand48(), source, target, content, length);
}

static void receive_packets(double now_us, int destination) {
    static char content[65536];
    for (int count = 0; count < 128; count++) {
        struct sockaddr_in address;
        socklen_t address_length = sizeof address;
        int length = recvfrom(sockets[destination], content, sizeof content, 0, (void *)&address, &address_length);
        if (length < 0) return;
        unsigned long host = ntohl(address.sin_addr.s_addr) - LISTEN_NETWORK, port = ntohs(address.sin_port) - base_port;
        if (port < PORT_COUNT && host * PORT_COUNT + port < SLOT_COUNT)
            route_packet(now_us, host * PORT_COUNT + port, destination, content, length);
    }
}

static void record_peak_bytes(void) {
    for (int source = 0; source < SLOT_COUNT; source++) {
        for (Link *link = links[source]; link < links[source] + SLOT_COUNT; link++) {
            if (link->offered_bytes > peak_bytes) peak_bytes = link->offered_bytes;
            link->offered_bytes = 0;
        }
    }
}

int main(int argument_count, char **arguments) {
    int poller = epoll_create1(0), buffer_bytes = 8 << 20;
    base_port = atoi(arguments[1]);
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
        struct sockaddr_in address = get_address(ADVERTISED_NETWORK, slot);
        sockets[slot] = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
        setsockopt(sockets[slot], SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
        setsockopt(sockets[slot], SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof buffer_bytes);
        if (bind(sockets[slot], (void *)&address, sizeof address)) {
            perror("bind");
            return 2;
        }
        epoll_ctl(poller, EPOLL_CTL_ADD, sockets[slot], &(struct epoll_event){EPOLLIN, {.u32 = slot}});
    }
    epoll_ctl(poller, EPOLL_CTL_ADD, STDIN_FILENO, &(struct epoll_event){EPOLLIN, {.u32 = SLOT_COUNT}});
    for (long counted_second = 0;;) {
        struct epoll_event events[SLOT_COUNT + 1];
        double wait_us = queued_count ? queue[0].due_us - get_time_us() : 1e6;
        int event_count = epoll_wait(poller, events, SLOT_COUNT + 1, wait_us > 0 ? (int)(wait_us / 1000) + 1 : 0);
        double now_us = get_time_us();
        if ((long)(now_us / 1e6) != counted_second) {
            counted_second = now_us / 1e6;
            record_peak_bytes();
        }
        for (int index = 0; index < event_count; index++) {
            if (events[index].data.u32 < SLOT_COUNT) {
                receive_packets(now_us, events[index].data.u32);
            } else if (!read_rules()) {
                printf("%ld\n", peak_bytes);
                return 0;
            }
        }
        while (queued_count && queue[0].due_us <= now_us) {
            Packet packet = pop_packet();
            struct sockaddr_in address = get_address(LISTEN_NETWORK, packet.destination);
            sendto(sockets[packet.source], packet.content, packet.length, 0, (void *)&address, sizeof address);
            free(packet.content);
        }
    }
}
