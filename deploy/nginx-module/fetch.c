/*
 * Measures the bodies that come from upstream.
 *
 * nginx's own figure includes the framing of chunks and of FastCGI's records. Each upstream module
 * has an input filter that strips its framing, so this wraps that filter and measures what it adds
 * to nginx's chain of buffers. A buffered reply goes through a pipe's filter, and any other
 * through the upstream's own.
 */

#include "treetop.h"

/* A reply from upstream. It lives in the pool that a request shares with its subrequests. */
struct treetop_fetch_s {
    treetop_fetch_t *next;
    ngx_http_upstream_t *u;
    off_t early;   /* the bytes that came with the headers */
    off_t headers; /* all else that had come by then */
    off_t raw;     /* what the filter has been given */
    off_t body;    /* what it has made of that */

    /* What the upstream module had installed. */
    ngx_int_t (*init)(void *data);
    ngx_int_t (*stream_filter)(void *data, ssize_t bytes);
    void *stream_data;
    ngx_event_pipe_input_filter_pt pipe_filter;
};

static off_t
size_of_chain(const ngx_chain_t *link)
{
    off_t size = 0;

    for (; link; link = link->next) {
        size += ngx_buf_size(link->buf);
    }
    return size;
}

/* The newest fetch is first, so a request of many slices finds its own at once. */
static treetop_fetch_t *
fetch_of_pipe(const ngx_event_pipe_t *p)
{
    treetop_fetch_t *f = treetop_request_fetches(p->output_ctx);

    while (f && f->u->pipe != p) {
        f = f->next;
    }
    return f;
}

static ngx_int_t
pipe_filter(ngx_event_pipe_t *p, ngx_buf_t *b)
{
    treetop_fetch_t *f = fetch_of_pipe(p);
    ngx_chain_t **added = p->in ? p->last_in : &p->in;
    ngx_int_t rc;

    if (f == NULL) {
        return NGX_ERROR;
    }
    f->raw += b->last - b->pos;
    rc = f->pipe_filter(p, b);
    f->body += size_of_chain(*added);
    return rc;
}

static ngx_int_t
pipe_init(void *data)
{
    ngx_http_request_t *r = data;
    ngx_event_pipe_t *p = r->upstream->pipe;
    treetop_fetch_t *f = fetch_of_pipe(p);
    ngx_int_t rc;

    if (f == NULL) {
        return NGX_ERROR;
    }
    rc = f->init ? f->init(data) : NGX_OK;
    f->pipe_filter = p->input_filter;
    p->input_filter = pipe_filter;
    return rc;
}

static ngx_int_t
stream_filter(void *data, ssize_t bytes)
{
    treetop_fetch_t *f = data;
    off_t before = size_of_chain(f->u->out_bufs);
    ngx_int_t rc = f->stream_filter(f->stream_data, bytes);

    f->raw += bytes;
    f->body += size_of_chain(f->u->out_bufs) - before;
    return rc;
}

static ngx_int_t
stream_init(void *data)
{
    treetop_fetch_t *f = data;
    ngx_int_t rc;

    f->u->input_filter_ctx = f->stream_data;
    rc = f->init(f->stream_data);
    f->stream_filter = f->u->input_filter;
    f->u->input_filter = stream_filter;
    f->u->input_filter_ctx = f;
    return rc;
}

/* Only a closed upstream is looked for, so a request of many slices does not search at each. */
static ngx_flag_t
is_watched(const ngx_http_upstream_t *u, const treetop_fetch_t *list)
{
    for (; u->cleanup == NULL && list; list = list->next) {
        if (list->u == u) {
            return 1;
        }
    }
    return u->input_filter_init == pipe_init || u->input_filter_init == stream_init;
}

/*
 * Adds the fetch whose headers r has just read to a list, unless it is there already.
 * The filter is wrapped only after its init has run, since that may choose another.
 */
ngx_int_t
treetop_fetch_watch(ngx_http_request_t *r, treetop_fetch_t **list)
{
    ngx_http_upstream_t *u = r->upstream;
    treetop_fetch_t *f;

    if (is_watched(u, *list)) {
        return NGX_OK;
    }
    f = ngx_pcalloc(r->pool, sizeof(treetop_fetch_t));
    if (f == NULL) {
        return NGX_ERROR;
    }
    f->u = u;
    f->early = u->buffer.last - u->buffer.pos;
    f->headers = u->state->bytes_received - f->early;
    f->init = u->input_filter_init;
    f->next = *list;
    *list = f;
    if (u->buffering && u->pipe && u->pipe->input_ctx == r) {
        u->input_filter_init = pipe_init;
    } else if (!u->buffering && u->input_filter) {
        f->stream_data = u->input_filter_ctx;
        u->input_filter_init = stream_init;
        u->input_filter_ctx = f;
    }
    return NGX_OK;
}

/* Chunks, FastCGI's records or HTTP/2's frames. Only modules of the last preserve their output. */
static ngx_flag_t
has_framing(const ngx_http_upstream_t *u)
{
    static const ngx_str_t fastcgi = ngx_string("fastcgi://");

    return u->headers_in.chunked || u->conf->preserve_output
           || (u->schema.len == fastcgi.len
               && ngx_memcmp(u->schema.data, fastcgi.data, fastcgi.len) == 0);
}

/*
 * nginx may hold up to one buffer that it has read and not filtered, and drops that if it hangs up.
 * With no framing it is all body. Otherwise it is left out, like what is still in the socket.
 */
off_t
treetop_fetched(const treetop_fetch_t *f)
{
    const ngx_http_upstream_t *u = f->u;
    off_t received = u->buffering && u->pipe ? u->pipe->read_length : u->state->response_length;
    off_t promised = u->headers_in.content_length_n;
    off_t body = f->body + ngx_max(received, f->early) - f->raw;

    if (u->upgrade) {
        return u->state->bytes_received - f->headers;
    }
    if (has_framing(u)) {
        return f->body;
    }
    return promised >= 0 ? ngx_min(body, promised) : body;
}
