/*
 * Lists the requests that were made to origins for one client's request: each slice, include,
 * check and update, and each attempt at another server. nginx keeps them in the upstream_states
 * of the request or subrequest that made them.
 */

#include "treetop.h"

/* The newest try is first. */
treetop_try_t *
treetop_try_latest(treetop_try_t *list, const ngx_http_request_t *r)
{
    while (list && list->r != r) {
        list = list->next;
    }
    return list;
}

/* Until its request ends, a subrequest is noted once, unless it is redirected or fails. So no
 * slice needs a search. */
static ngx_flag_t
may_be_listed(const ngx_http_request_t *r)
{
    return r == r->main || r->uri_changes <= NGX_HTTP_MAX_URI_CHANGES || r->err_status;
}

/* Adds those of r's tries to a list that it lacks. */
ngx_int_t
treetop_tries_note(const ngx_http_request_t *r, treetop_try_t **list, ngx_flag_t is_last_chance)
{
    const ngx_http_upstream_state_t *states;
    const treetop_try_t *latest;

    if (r->upstream_states == NULL) {
        return NGX_OK;
    }
    states = r->upstream_states->elts;
    latest = is_last_chance || may_be_listed(r) ? treetop_try_latest(*list, r) : NULL;
    for (ngx_uint_t i = latest ? latest->index + 1 : 0; i < r->upstream_states->nelts; i++) {
        treetop_try_t *try;

        if (states[i].peer == NULL) { /* nginx marks a redirect so */
            continue;
        }
        try = ngx_palloc(r->pool, sizeof(treetop_try_t));
        if (try == NULL) {
            return NGX_ERROR;
        }
        *try = (treetop_try_t){.next = *list, .r = r, .u = r->upstream, .index = i};
        *list = try;
    }
    return NGX_OK;
}

const ngx_http_upstream_state_t *
treetop_try_state(const treetop_try_t *try)
{
    return (const ngx_http_upstream_state_t *) try->r->upstream_states->elts + try->index;
}

static ngx_flag_t
has_ended(const treetop_try_t *try)
{
    return treetop_try_state(try)->response_time != (ngx_msec_t) -1;
}

off_t
treetop_try_new_bytes(const treetop_try_t *try)
{
    off_t bytes = try->fetch ? treetop_fetched(try->fetch) : 0;

    return ngx_max(bytes - try->told_bytes, 0);
}

ngx_msec_t
treetop_try_new_msec(const treetop_try_t *try)
{
    ngx_msec_t msec = 0;

    if (has_ended(try)) {
        msec = treetop_try_state(try)->response_time;
    } else if (try->u) {
        msec = ngx_current_msec - try->u->start_time;
    }
    return msec - ngx_min(msec, try->told_msec);
}

/* A try that is under way needs no line for its time alone, until the request ends. */
ngx_flag_t
treetop_try_has_news(const treetop_try_t *try, ngx_flag_t is_last_chance)
{
    return treetop_try_new_bytes(try) > 0
           || ((is_last_chance || has_ended(try)) && (!try->told || treetop_try_new_msec(try) > 0));
}
