/*
 * Measures the bodies that come from upstream.
 *
 * nginx's own figure includes the framing of chunks and of FastCGI's records. Each upstream module
 * has an input filter that strips its framing, so this wraps that filter and measures what it adds
 * to nginx's chain of buffers. A buffered reply goes through a pipe's filter, and any other
 * through the upstream's own.
 */

#include "treetop.h"

/* A reply whose headers nginx has accepted. It lives in the pool that a request and its subrequests share. */
struct treetop_fetch_s {
    treetop_fetch_t *next;
    ngx_http_upstream_t *u;
    off_t early;    /* the bytes that came with the headers */
    off_t headers;  /* all else that had come by then */
    off_t framing;  /* what the pipe's filter has stripped */
    off_t streamed; /* what the filter of an unbuffered reply has passed */
    ngx_flag_t began;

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

/* A pipe is wrapped only after its record is on the list, so there is one. */
static treetop_fetch_t *
fetch_of_pipe(const ngx_event_pipe_t *p)
{
    treetop_fetch_t *f = treetop_request_fetches(p->output_ctx);

    while (f->u->pipe != p) {
        f = f->next;
    }
    return f;
}

static ngx_int_t
pipe_filter(ngx_event_pipe_t *p, ngx_buf_t *b)
{
    treetop_fetch_t *f = fetch_of_pipe(p);
    ngx_chain_t **added = p->in ? p->last_in : &p->in;
    off_t raw = b->last - b->pos;
    ngx_int_t rc = f->pipe_filter(p, b);

    f->framing += raw - size_of_chain(*added);
    return rc;
}

static ngx_int_t
pipe_init(void *data)
{
    ngx_http_request_t *r = data;
    ngx_event_pipe_t *p = r->upstream->pipe;
    treetop_fetch_t *f = fetch_of_pipe(p);
    ngx_int_t rc = f->init ? f->init(data) : NGX_OK;

    f->began = 1;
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

    f->streamed += size_of_chain(f->u->out_bufs) - before;
    return rc;
}

static ngx_int_t
stream_init(void *data)
{
    treetop_fetch_t *f = data;
    ngx_int_t rc;

    f->u->input_filter_ctx = f->stream_data;
    rc = f->init(f->stream_data);
    f->began = 1;
    f->stream_filter = f->u->input_filter;
    f->u->input_filter = stream_filter;
    f->u->input_filter_ctx = f;
    return rc;
}

/* Adds the fetch whose headers r is about to send to a list, unless it is there already. */
ngx_int_t
treetop_fetch_watch(ngx_http_request_t *r, treetop_fetch_t **list)
{
    ngx_http_upstream_t *u = r->upstream;
    treetop_fetch_t *f;

    if (u->input_filter_init == pipe_init || u->input_filter_init == stream_init) {
        return NGX_OK;
    }
    if (u->buffering && (u->pipe == NULL || u->pipe->input_ctx != r)) {
        return NGX_ERROR; /* no module of nginx's own has such a pipe */
    }
    f = ngx_pcalloc(r->pool, sizeof(treetop_fetch_t));
    if (f == NULL) {
        return NGX_ERROR;
    }
    if (!u->buffering && u->input_filter == NULL) {
        u->input_filter_init = ngx_http_upstream_non_buffered_filter_init;
        u->input_filter = ngx_http_upstream_non_buffered_filter;
        u->input_filter_ctx = r;
    }
    f->u = u;
    f->early = u->buffer.last - u->buffer.pos;
    f->headers = u->state->bytes_received - f->early;
    f->init = u->input_filter_init;
    f->next = *list;
    *list = f;
    if (u->buffering) {
        u->input_filter_init = pipe_init;
    } else {
        f->stream_data = u->input_filter_ctx;
        u->input_filter_init = stream_init;
        u->input_filter_ctx = f;
    }
    return NGX_OK;
}

static off_t
body_bytes(const treetop_fetch_t *f)
{
    if (f->u->upgrade) {
        return f->u->state->bytes_received - f->headers;
    }
    if (!f->began) {
        return f->early;
    }
    return f->pipe_filter ? f->u->pipe->read_length - f->framing : f->streamed;
}

off_t
treetop_fetched(const treetop_fetch_t *list)
{
    off_t bytes = 0;

    for (; list; list = list->next) {
        bytes += body_bytes(list);
    }
    return bytes;
}
