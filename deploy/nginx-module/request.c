/* Keeps what is known of each client's request, and writes its lines. */

#include "treetop.h"

/* How often the requests that are under way tell what they have fetched. */
#define PROGRESS_MSEC 2000

/* More than a line takes without the text of its quoted fields. */
#define LINE_ROOM 512

/* The most that a line has of each of the four texts that describe_parties writes. */
#define PARTY_BYTES 200

/* The reply that a request or a subrequest has begun to send. */
typedef struct {
    const ngx_http_request_t *r;
    const ngx_http_upstream_t *u;
    const char *source;
    off_t cached; /* the size of its body, if that comes from the cache */
    ngx_uint_t status;
    ngx_str_t type;
    ngx_flag_t counted; /* whether the block that gave it is */
} reply_t;

/* A client's request. It lives in that request's pool, as all its subrequests do. */
typedef struct {
    ngx_queue_t link;
    ngx_http_request_t *r;
    treetop_fetch_t *fetches;
    treetop_try_t *tries;
    ngx_http_postponed_request_t *subrequests; /* all but its slices */
    reply_t reply;
    reply_t part;   /* that of its latest subrequest */
    off_t cached;   /* the size of the cached bodies that the whole reply is made of */
    off_t reported; /* the fetched bytes that its lines have given so far */
    ngx_flag_t has_lines;
    ngx_flag_t ended;
} request_t;

static ngx_queue_t under_way = {&under_way, &under_way};
static ngx_event_t progress;

static void
forget(void *data)
{
    request_t *t = data;

    ngx_queue_remove(&t->link);
    treetop_busy_set(!ngx_queue_empty(&under_way));
}

/* An internal redirect clears a module's context, so the pool's cleanups have the record too. */
static request_t *
find(ngx_http_request_t *r)
{
    request_t *t = ngx_http_get_module_ctx(r->main, ngx_http_treetop_module);

    for (ngx_pool_cleanup_t *c = r->main->pool->cleanup; t == NULL && c; c = c->next) {
        if (c->handler == forget) {
            t = c->data;
            ngx_http_set_ctx(r->main, t, ngx_http_treetop_module);
        }
    }
    return t;
}

static request_t *
find_or_add(ngx_http_request_t *r)
{
    ngx_pool_cleanup_t *cleanup;
    request_t *t = find(r);

    if (t) {
        return t;
    }
    cleanup = ngx_pool_cleanup_add(r->main->pool, sizeof(request_t));
    if (cleanup == NULL) {
        treetop_spool_lose(NGX_ENOMEM);
        return NULL;
    }
    cleanup->handler = forget;
    t = cleanup->data;
    *t = (request_t){.r = r->main};
    ngx_queue_insert_tail(&under_way, &t->link);
    treetop_busy_set(1);
    ngx_http_set_ctx(r->main, t, ngx_http_treetop_module);
    return t;
}

treetop_fetch_t *
treetop_request_fetches(ngx_http_request_t *r)
{
    const request_t *t = find(r);

    return t ? t->fetches : NULL;
}

/* Takes at most 3 + 4 * text->len bytes beside the label. */
static u_char *
quote(u_char *p, const char *label, const ngx_str_t *text)
{
    p = ngx_sprintf(p, " %s\"", label);
    for (size_t i = 0; i < text->len; i++) {
        u_char c = text->data[i];

        if (c < ' ' || c > '~' || c == '"' || c == '\\') {
            p = ngx_sprintf(p, "\\x%02Xd", (int) c);
        } else {
            *p++ = c;
        }
    }
    *p++ = '"';
    return p;
}

static ngx_flag_t
has_asked_upstream(const ngx_http_request_t *r)
{
    return r->upstream_states && r->upstream_states->nelts;
}

/* Where a reply comes from that is not from the cache. */
static const char *
miss_or_own(const ngx_http_request_t *r)
{
    return has_asked_upstream(r) ? "miss" : "own";
}

static int
is_cacheable(const ngx_http_upstream_t *u)
{
    return u && u->cacheable && u->buffering;
}

/* Writes the fields that only a request's last line has. */
static u_char *
describe_reply(u_char *p, const request_t *t, ngx_uint_t status)
{
    const ngx_http_request_t *r = t->r;
    const ngx_http_upstream_t *u = r->upstream;
    off_t sent = r->connection->sent - (off_t) r->header_size;
    const char *source = t->reply.source ? t->reply.source : miss_or_own(r);

    p = ngx_sprintf(p, " %O %03ui %O %s %O", t->reported, status, ngx_max(sent, 0), source,
                    t->cached);
    if (u && u->cache_status) {
        p = ngx_sprintf(p, " cache=%V", &ngx_http_cache_status[u->cache_status - 1]);
    }
    if (has_asked_upstream(r)) {
        p = ngx_sprintf(p, " cacheable=%d", is_cacheable(u));
    }
    return p;
}

static u_char *
quote_start(u_char *p, const char *label, const ngx_str_t *text)
{
    ngx_str_t start = ngx_null_string;

    if (text) {
        start = (ngx_str_t){ngx_min(text->len, PARTY_BYTES), text->data};
    }
    return quote(p, label, &start);
}

/* Writes what is new of a try, other than its bytes, and takes all of it as told. */
static u_char *
describe_try(u_char *p, treetop_try_t *try)
{
    const ngx_http_upstream_t *u = try->u;
    ngx_msec_t msec = treetop_try_new_msec(try);

    p = ngx_sprintf(p, " fetch_ms=%M origin_status=%03ui", msec, treetop_try_state(try)->status);
    if (!try->told) {
        p = ngx_sprintf(p, " origin_cacheable=%d", is_cacheable(u));
    }
    if (!try->told && u && u->cache_status) {
        p = ngx_sprintf(p, " origin_cache=%V", &ngx_http_cache_status[u->cache_status - 1]);
    }
    try->told = 1;
    try->told_bytes += treetop_try_new_bytes(try);
    try->told_msec += msec;
    return p;
}

/* Writes the fields that every line has for the other key spaces. */
static u_char *
describe_parties(u_char *p, const request_t *t, const treetop_try_t *try)
{
    const ngx_http_request_t *r = t->r;
    const ngx_table_elt_t *agent = r->headers_in.user_agent;

    p = quote_start(p, "type=", &t->reply.type);
    p = quote_start(p, "origin=", try ? treetop_try_state(try)->peer : NULL);
    if (!treetop_writes_personal(t->r)) {
        return p;
    }
    p = quote_start(p, "client=", &r->connection->addr_text);
    return quote_start(p, "agent=", agent ? &agent->value : NULL);
}

/* Writes a line with what is new of a try. Only a request's last line may be without one. */
static void
write_line(request_t *t, treetop_try_t *try, ngx_flag_t is_last, ngx_uint_t status)
{
    u_char small[6144], *line = small, *p;
    ngx_http_request_t *r = t->r;
    const ngx_time_t *now = ngx_timeofday();
    const ngx_http_core_srv_conf_t *server = ngx_http_get_module_srv_conf(r, ngx_http_core_module);
    const ngx_str_t *host = r->headers_in.server.len ? &r->headers_in.server : &server->server_name;
    size_t texts = r->method_name.len + host->len + r->unparsed_uri.len + 4 * PARTY_BYTES;
    size_t size = LINE_ROOM + 4 * texts;
    off_t fetched = try ? treetop_try_new_bytes(try) : 0;

    if (size > sizeof(small)) {
        line = ngx_alloc(size, ngx_cycle->log);
        if (line == NULL) {
            treetop_spool_lose(NGX_ENOMEM);
            return;
        }
    }
    p = ngx_sprintf(line, "\ttreetop nginx2%s %T.%03M", is_last ? "" : "part", now->sec, now->msec);
    p = quote(p, "", &r->method_name);
    p = quote(p, "", host);
    p = quote(p, "", &r->unparsed_uri);
    p = ngx_sprintf(p, " %O", fetched);
    p = is_last ? describe_reply(p, t, status) : ngx_sprintf(p, " status=%03ui", status);
    if (try) {
        p = describe_try(p, try);
    }
    treetop_spool_append(line, describe_parties(p, t, try));
    t->reported += fetched;
    t->has_lines = 1;
    if (line != small) {
        ngx_free(line);
    }
}

/* Gives each try that has news a line. If the request has ended, its last line takes one of them.
 */
static void
write_lines(request_t *t, ngx_uint_t status)
{
    treetop_try_t *last = NULL;

    if (!t->has_lines && !(t->reply.r ? t->reply.counted : treetop_is_counted(t->r))) {
        return;
    }
    for (treetop_try_t *try = t->tries; try; try = try->next) {
        if (!treetop_try_has_news(try, t->ended)) {
            continue;
        }
        if (t->ended && last == NULL) {
            last = try;
        } else {
            write_line(t, try, 0, status);
        }
    }
    if (t->ended) {
        write_line(t, last, 1, status);
    }
}

/* Notes the tries that a request or subrequest has made, and measures the body of the last if asked
 * to. */
static void
note_tries(request_t *t, ngx_http_request_t *r, ngx_flag_t has_body)
{
    const treetop_fetch_t *newest = t->fetches;
    treetop_try_t *try;

    if (treetop_tries_note(r, &t->tries, t->ended) != NGX_OK
        || (has_body && treetop_fetch_watch(r, &t->fetches) != NGX_OK)) {
        treetop_spool_lose(NGX_ENOMEM);
        return;
    }
    try = t->fetches == newest ? NULL : treetop_try_latest(t->tries, r);
    if (try) {
        try->fetch = t->fetches;
    }
}

static ngx_uint_t
status_of(const ngx_http_request_t *r)
{
    return r->err_status ? r->err_status : r->headers_out.status;
}

/* A post_action takes the request over after its reply, and sets a status that is never sent. */
static ngx_uint_t
last_status(const request_t *t)
{
    return t->r->post_action ? t->reply.status : status_of(t->r);
}

static ngx_flag_t
has_status_of_a_hit(const ngx_http_upstream_t *u)
{
    return u->cache_status == NGX_HTTP_CACHE_HIT || u->cache_status == NGX_HTTP_CACHE_STALE
           || u->cache_status == NGX_HTTP_CACHE_UPDATING
           || u->cache_status == NGX_HTTP_CACHE_REVALIDATED;
}

/* A cache status outlives a redirect, as by error_page or X-Accel-Redirect, so it is not enough. */
static ngx_flag_t
is_from_cache(const ngx_http_request_t *r, const ngx_http_upstream_t *u)
{
    return has_status_of_a_hit(u) && r->cache && r->cache->buf
           && u->buffer.start == r->cache->buf->start
           && (u->headers_in.x_accel_redirect == NULL
               || u->conf->ignore_headers & NGX_HTTP_UPSTREAM_IGN_XA_REDIRECT);
}

/* An upstream that has failed, or whose reply was intercepted, is closed by now. */
static ngx_flag_t
is_from_upstream(const ngx_http_upstream_t *u)
{
    return !has_status_of_a_hit(u) && u->cleanup && u->state && u->peer.connection
           && !u->header_sent;
}

/* nginx has read a reply's headers, and dropped it for an error_page or an X-Accel-Redirect. */
static ngx_flag_t
has_dropped_reply(const ngx_http_upstream_t *u)
{
    return !has_status_of_a_hit(u) && u->cleanup == NULL && u->state
           && u->state->header_time != (ngx_msec_t) -1 && !u->header_sent;
}

static void
add_subrequest(request_t *t, ngx_http_request_t *r)
{
    ngx_http_postponed_request_t *p = ngx_palloc(r->pool, sizeof(ngx_http_postponed_request_t));

    if (p == NULL) {
        treetop_spool_lose(NGX_ENOMEM);
        return;
    }
    *p = (ngx_http_postponed_request_t){.request = r, .next = t->subrequests};
    t->subrequests = p;
}

/* An update skips the preaccess phase. It is waiting to run when its stale reply begins. */
static void
add_update_of(request_t *t, const ngx_http_request_t *r)
{
    for (const ngx_http_posted_request_t *p = r->main->posted_requests; p; p = p->next) {
        if (p->request->background && p->request->parent == r) {
            add_subrequest(t, p->request);
        }
    }
}

/*
 * Notes that a request is under way, before it can wait for an origin. After a redirect it notes
 * the earlier tries, with the part of a dropped reply's body that came with its headers.
 */
void
treetop_request_begin(ngx_http_request_t *r)
{
    request_t *t = find_or_add(r);

    if (t && r != r->main) {
        add_subrequest(t, r);
    }
    if (t && r->upstream) {
        note_tries(t, r, has_dropped_reply(r->upstream));
    }
}

/* Notes where the reply comes from whose headers a request or a subrequest is about to send. */
void
treetop_request_reply(ngx_http_request_t *r)
{
    const ngx_http_upstream_t *u = r->upstream;
    request_t *t = find_or_add(r);
    reply_t *reply;

    if (t == NULL) {
        return;
    }
    reply = r == r->main ? &t->reply : &t->part;
    if (reply->r == r) { /* a filter has refused the earlier reply, and this is the error page */
        t->cached -= reply->cached;
        u = u == reply->u ? NULL : u;
    }
    *reply = (reply_t){
        .r = r,
        .u = r->upstream,
        .source = miss_or_own(r),
        .status = status_of(r),
        .type = r->headers_out.content_type,
        .counted = treetop_is_counted(r),
    };

    if (u && is_from_cache(r, u)) {
        reply->source = "hit";
        if (r->cache->background) {
            add_update_of(t, r);
        }
        if (!r->header_only && !r->background && !r->subrequest_in_memory) {
            reply->cached = r->cache->length - (off_t) r->cache->body_start;
            t->cached += reply->cached;
        }
    }
    if (r->upstream) {
        note_tries(t, r, has_dropped_reply(r->upstream) || (u && is_from_upstream(u)));
    }
}

/* The filters for ranges, slices and conditions change the status after treetop_request_reply. */
void
treetop_request_note_status(ngx_http_request_t *r)
{
    request_t *t = r == r->main ? find(r) : NULL;

    if (t && !r->post_action) {
        t->reply.status = status_of(r);
    }
}

/* Notes the tries of some subrequests and of theirs, if their replies have not begun. */
static void
note_waiting(request_t *t, const ngx_http_postponed_request_t *p)
{
    for (; p; p = p->next) {
        ngx_http_request_t *r = p->request;

        if (r == NULL) {
            continue;
        }
        if (!r->header_sent) {
            note_tries(t, r, 0);
        }
        note_waiting(t, r->postponed);
    }
}

static void
end_request(request_t *t, ngx_uint_t status)
{
    /* nginx takes a subrequest off its list when its turn to send comes. */
    const ngx_http_postponed_request_t sending = {.request = t->r->connection->data};

    t->ended = 1;
    note_tries(t, t->r, 0);
    note_waiting(t, t->r->postponed);
    note_waiting(t, t->subrequests);
    if (t->reply.r) {
        note_waiting(t, &sending);
    }
    write_lines(t, status);
}

void
treetop_request_end(ngx_http_request_t *r)
{
    request_t *t = find_or_add(r);

    if (t && !t->ended) {
        end_request(t, last_status(t));
    }
}

static void
report_progress(ngx_event_t *ev)
{
    for (ngx_queue_t *q = ngx_queue_head(&under_way); q != &under_way; q = ngx_queue_next(q)) {
        request_t *t = ngx_queue_data(q, request_t, link);

        if (!t->ended && t->reply.r) { /* until its reply begins, it has no status or type */
            write_lines(t, t->reply.status);
        }
    }
    treetop_busy_report_killed();
    ngx_add_timer(ev, PROGRESS_MSEC);
}

void
treetop_requests_start(ngx_log_t *log)
{
    progress.handler = report_progress;
    progress.log = log;
    progress.cancelable = 1;
    ngx_add_timer(&progress, PROGRESS_MSEC);
}

void
treetop_requests_stop(void)
{
    if (progress.timer_set) {
        ngx_del_timer(&progress);
    }
    treetop_busy_stop();
}

/* A worker that is told to stop runs no log phase for the requests that are under way. */
void
treetop_requests_cut_off(void)
{
    for (ngx_queue_t *q = ngx_queue_head(&under_way); q != &under_way; q = ngx_queue_next(q)) {
        request_t *t = ngx_queue_data(q, request_t, link);

        if (!t->ended) {
            end_request(t, t->r->connection->sent ? last_status(t) : 0);
        }
    }
    treetop_busy_stop();
}
