/*
 * Treetop's module writes a line to the spool for each request, with all that the request and its
 * subrequests sent and fetched. It reads no variable, changes no reply, and ignores access_log.
 * It writes only facts. What they count for is decided in internal/ship/accesslog/nginxmodule.go.
 * README.md gives the directives and the lines.
 */

#ifndef TREETOP_H
#define TREETOP_H

#include <ngx_config.h>
#include <ngx_core.h>
#include <ngx_http.h>

extern ngx_module_t ngx_http_treetop_module;

/* module.c: the directives, and the hooks into nginx. */

ngx_flag_t treetop_is_counted(ngx_http_request_t *r);
ngx_flag_t treetop_writes_personal(ngx_http_request_t *r);

/* request.c: what is known of each request, and its lines. */

typedef struct treetop_fetch_s treetop_fetch_t;

void treetop_requests_start(ngx_log_t *log);
void treetop_requests_stop(void);
void treetop_requests_cut_off(void);
void treetop_request_begin(ngx_http_request_t *r);
void treetop_request_reply(ngx_http_request_t *r);
void treetop_request_note_status(ngx_http_request_t *r);
void treetop_request_end(ngx_http_request_t *r);
treetop_fetch_t *treetop_request_fetches(ngx_http_request_t *r);

/* fetch.c: measures the bodies that come from upstream. */

ngx_int_t treetop_fetch_watch(ngx_http_request_t *r, treetop_fetch_t **list);
off_t treetop_fetched(const treetop_fetch_t *fetch);

/* tries.c: lists the requests that were made to origins. */

typedef struct treetop_try_s treetop_try_t;

/* One request to one server. It lives in the pool that a request shares with its subrequests. */
struct treetop_try_s {
    treetop_try_t *next;
    const ngx_http_request_t *r;
    const ngx_http_upstream_t *u;
    ngx_uint_t index;             /* in r->upstream_states, whose elements may move */
    const treetop_fetch_t *fetch; /* NULL unless nginx has begun to read a body */

    /* What lines have given so far. */
    ngx_flag_t told;
    off_t told_bytes;
    ngx_msec_t told_msec;
};

ngx_int_t treetop_tries_note(const ngx_http_request_t *r, treetop_try_t **list,
                             ngx_flag_t is_last_chance);
const ngx_http_upstream_state_t *treetop_try_state(const treetop_try_t *try);
off_t treetop_try_new_bytes(const treetop_try_t *try);
ngx_msec_t treetop_try_new_msec(const treetop_try_t *try);
ngx_flag_t treetop_try_has_news(const treetop_try_t *try, ngx_flag_t is_last_chance);
treetop_try_t *treetop_try_latest(treetop_try_t *list, const ngx_http_request_t *r);

/* busy.c: reports a worker that was killed with requests under way. */

ngx_fd_t treetop_busy_open(ngx_conf_t *cf, const ngx_str_t *spool);
void treetop_busy_start(ngx_fd_t file, ngx_log_t *log);
void treetop_busy_set(ngx_flag_t has_requests);
void treetop_busy_stop(void);
void treetop_busy_report_killed(void);

/* spool.c: appends lines, reports those that are lost, and holds the worker's lock. */

/* The room that treetop_spool_append needs after a line, for its checksum and its end. */
#define TREETOP_LINE_END (sizeof(" 01234567 .\n") - 1)

void treetop_spool_start(ngx_open_file_t *spool, ngx_open_file_t *lost, ngx_log_t *log);
void treetop_spool_stop(void);
void treetop_spool_append(u_char *line, u_char *end);
void treetop_spool_lose(ngx_err_t cause);

#endif
