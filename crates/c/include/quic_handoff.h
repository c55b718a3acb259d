/* quic-handoff: a QUIC server whose live connections move between machines.
 *
 * The node's own threads handle packets. The program takes events from qh_poll() in its own loop, and
 * is never called back. Each function may be called from any thread, but qh_poll() from one at a time.
 * docs/c.md is the guide. */

#ifndef QUIC_HANDOFF_H
#define QUIC_HANDOFF_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct qh_node qh_node;
/* These identifiers are the same on every node, so a saved state can hold them. */
typedef uint64_t qh_connection;
typedef uint64_t qh_group;
typedef uint64_t qh_stream; /* a QUIC stream ID */

/* After an error, qh_get_last_error() has its cause, and nothing has been done. */
typedef enum qh_result {
    QH_OK = 0,
    QH_ERROR_INVALID = -1,  /* an argument is invalid */
    QH_ERROR_ABSENT = -2,   /* the connection, group or stream has ended or has been saved */
    QH_ERROR_FULL = -3,     /* 1 MiB of the connection's output waits; QH_EVENT_WRITABLE follows */
    QH_ERROR_CANCELLED = -4, /* the save is no longer needed, or will be requested again */
    QH_ERROR_NODE = -5      /* the node cannot start or reload */
} qh_result;

/* Each comment names the fields of qh_event that are set. Ignore a type that you do not know. */
typedef enum qh_event_type {
    QH_EVENT_NONE = 0,          /* the timeout has passed */
    QH_EVENT_CONNECTED = 1,     /* connection; data is the TLS server name, and a WebTransport session's path */
    QH_EVENT_CLOSED = 2,        /* connection; code and data are the client's, if it has closed */
    QH_EVENT_DATAGRAM = 3,      /* connection, data */
    QH_EVENT_STREAM_DATA = 4,   /* connection, stream, data: the next bytes, in any segmentation */
    QH_EVENT_STREAM_END = 5,    /* connection, stream: the client has sent all bytes */
    QH_EVENT_STREAM_RESET = 6,  /* connection, stream, code: the client has abandoned its side */
    QH_EVENT_STREAM_STOPPED = 7, /* connection, stream, code: the client reads no more of it */
    QH_EVENT_WRITABLE = 8,      /* connection: QH_ERROR_FULL has ended */
    QH_EVENT_GROUP_CREATED = 9, /* group; data is its name. QH_EVENT_JOINED follows */
    QH_EVENT_JOINED = 10,       /* connection, group */
    QH_EVENT_JOIN_FAILED = 11,  /* connection; data is the cause */
    QH_EVENT_LEFT = 12,         /* connection, group. It precedes a member's QH_EVENT_CLOSED */
    QH_EVENT_GROUP_ENDED = 13,  /* group: its last member has left */
    QH_EVENT_SAVE_CONNECTION = 14,    /* connection, which is in no group: call qh_save_connection() */
    QH_EVENT_SAVE_GROUP = 15,         /* group: call qh_save_group() */
    QH_EVENT_RESTORE_CONNECTION = 16, /* connection; data was saved with the state_version in code */
    QH_EVENT_RESTORE_GROUP = 17,      /* group; the same, for the group and its members */
    QH_EVENT_STOPPED = 18       /* the last event; code is 0, or 1 with the cause in data */
} qh_event_type;

typedef struct qh_event {
    uint32_t type; /* a qh_event_type */
    qh_connection connection;
    qh_group group; /* also set in each event of a member; otherwise 0 */
    qh_stream stream;
    uint64_t code;
    const uint8_t *data; /* valid until the next qh_poll(); not terminated by a null byte */
    size_t length;
} qh_event;

typedef struct qh_options {
    const char *config_path; /* a node's file, from `quic-handoff init --application NAME` */
    const char *name;        /* that NAME */
    const char *protocol;    /* the ALPN protocol */
    uint32_t state_version;  /* the format that the program saves */
    /* The formats that it restores. A node is a target only for nodes that save one of them. */
    uint32_t min_state_version;
    uint32_t max_state_version;
    bool uses_groups;
    /* Replace the process that runs with this file on this machine. Its connections arrive while the
     * program polls, and it then gets QH_EVENT_STOPPED. After a failure, this node gets that instead. */
    bool takes_over;
    /* Also accept WebTransport sessions. Each is a connection, with streams and datagrams. */
    bool uses_webtransport;
    /* The origins of the pages that may open one, besides those of the server's own host name and of the
     * client's machine: null, a list such as "https://a.example https://b.example", or "*" for any. */
    const char *allowed_origins;
} qh_options;

/* The values at the connection's latest input or output. */
typedef struct qh_connection_info {
    uint64_t epoch; /* higher on each later owner */
    uint64_t round_trip_time_us;
    size_t max_datagram_size; /* 0 if the client accepts no datagrams */
    char client_address[64];  /* such as "192.0.2.1:50000" */
} qh_connection_info;

/* The cause of this thread's latest error. It is valid until the thread's next error. */
const char *qh_get_last_error(void);

/* Starts a node, which joins its site in the background and logs to standard error. It installs no
 * signal handler, and its threads block signals. It disables the process's core dumps, which would hold the connections' keys. */
qh_result qh_start_node(const qh_options *options, qh_node **node);

/* Drains the node. Keep polling until QH_EVENT_STOPPED. Call it after SIGTERM, outside the handler. */
qh_result qh_shut_down_node(qh_node *node);

/* Reads the node's file, certificates and keyrings again. It blocks meanwhile. */
qh_result qh_reload_node(qh_node *node);

/* Frees the node, once no other call uses it. Before QH_EVENT_STOPPED that loses its connections. */
void qh_destroy_node(qh_node *node);

/* Takes the next event, and waits at most timeout_us for it. A signal ends the wait. */
qh_result qh_poll(qh_node *node, uint64_t timeout_us, qh_event *event);

/* A file descriptor for the program's own poll() or epoll, or -1 for a null node. When it is readable,
 * call qh_poll() until QH_EVENT_NONE. Do not read or close it. */
int qh_get_descriptor(qh_node *node);

qh_result qh_get_connection_info(qh_node *node, qh_connection connection, qh_connection_info *info);

/* The functions below copy their data and return at once. Calls for one connection take effect in order. */

qh_result qh_send_datagram(qh_node *node, qh_connection connection, const void *data, size_t length);

/* Sends to each member that has room for the datagram, also to one whose QH_EVENT_JOINED still waits. */
qh_result qh_broadcast_datagram(qh_node *node, qh_group group, const void *data, size_t length);

/* Beyond the client's stream limit, the stream's bytes wait. */
qh_result qh_open_stream(qh_node *node, qh_connection connection, bool is_bidirectional, qh_stream *stream);

/* Queues all of data, up to 1 GiB, or none. is_last ends the stream after it. A client's stream takes
 * writes from its first event on. */
qh_result qh_write_stream(qh_node *node, qh_connection connection, qh_stream stream, const void *data,
                          size_t length, bool is_last);

/* Abandons both directions of the stream. code must be below 2^62. */
qh_result qh_reset_stream(qh_node *node, qh_connection connection, qh_stream stream, uint64_t code);

/* Discards the output that the client has not received. QH_EVENT_CLOSED follows. */
qh_result qh_close_connection(qh_node *node, qh_connection connection, uint64_t code, const char *reason);

/* Leaves any group, and joins the group of this name, which is created if no node holds it. The
 * connection moves to the group's node, which gets QH_EVENT_JOINED. It fails within 5 s. */
qh_result qh_join_group(qh_node *node, qh_connection connection, const char *name);

qh_result qh_leave_group(qh_node *node, qh_connection connection);

/* Answers a save event, at once or when the program's own calls for it have returned. Events continue
 * until then. After QH_OK, forget the connection: a restore event has these bytes, on another node or,
 * if the move fails, on this one. After an error, keep it. */
qh_result qh_save_connection(qh_node *node, qh_connection connection, const void *data, size_t length);

/* The same for a group. The bytes must include the state of its members, which get no save or restore
 * events of their own. */
qh_result qh_save_group(qh_node *node, qh_group group, const void *data, size_t length);

#ifdef __cplusplus
}
#endif

#endif
