/* The module's directives, and its hooks into nginx. */

#include "treetop.h"

typedef struct {
    ngx_open_file_t *spool;
    ngx_open_file_t *lost;
    ngx_fd_t busy;
    ngx_flag_t personal;
} main_conf_t;

typedef struct {
    ngx_flag_t count;
} loc_conf_t;

static ngx_http_output_header_filter_pt next_header_filter;

/* Set in a worker whose settings name a spool. */
static ngx_flag_t is_on;

ngx_flag_t
treetop_is_counted(ngx_http_request_t *r)
{
    const loc_conf_t *conf = ngx_http_get_module_loc_conf(r, ngx_http_treetop_module);

    return conf->count;
}

ngx_flag_t
treetop_writes_personal(ngx_http_request_t *r)
{
    const main_conf_t *conf = ngx_http_get_module_main_conf(r, ngx_http_treetop_module);

    return conf->personal;
}

/*
 * Some modules, such as nchan, make requests of their own, with no socket. Such a one may be a copy
 * of a client's request, which shares its modules' contexts and ends before or after it.
 */
static ngx_flag_t
has_client(const ngx_http_request_t *r)
{
    return r->connection->fd != (ngx_socket_t) -1;
}

/* Every reply passes here first, that of a subrequest too, whether or not it is ever finished. */
static ngx_int_t
header_filter(ngx_http_request_t *r)
{
    ngx_int_t rc;

    if (!has_client(r)) {
        return next_header_filter(r);
    }
    treetop_request_reply(r);
    rc = next_header_filter(r);
    treetop_request_note_status(r);
    return rc;
}

/* After a redirect, this comes before another upstream can take the earlier one's place. */
static ngx_int_t
preaccess_handler(ngx_http_request_t *r)
{
    if (is_on && has_client(r)) {
        treetop_request_begin(r);
    }
    return NGX_DECLINED;
}

static ngx_int_t
log_handler(ngx_http_request_t *r)
{
    if (is_on && r == r->main) {
        treetop_request_end(r);
    }
    return NGX_OK;
}

/*
 * The filter goes in here, and not as the master reads its settings. A refused reload leaves the
 * master with the filters of the refused settings, whose code it has unloaded.
 */
static ngx_int_t
start_process(ngx_cycle_t *cycle)
{
    main_conf_t *conf = ngx_http_cycle_get_module_main_conf(cycle, ngx_http_treetop_module);

    is_on = conf && conf->spool && ngx_process != NGX_PROCESS_HELPER;
    if (is_on) {
        next_header_filter = ngx_http_top_header_filter;
        ngx_http_top_header_filter = header_filter;
        treetop_spool_start(conf->spool, conf->lost, cycle->log);
        treetop_busy_start(conf->busy, cycle->log);
        treetop_requests_start(cycle->log);
    }
    return NGX_OK;
}

/* With 'master_process off' a reload starts no process, and frees the settings that this one has.
 */
static ngx_int_t
take_new_settings(ngx_cycle_t *cycle)
{
    if (!is_on) {
        return NGX_OK;
    }
    treetop_requests_stop();
    treetop_spool_stop();
    return start_process(cycle);
}

static void
exit_process(ngx_cycle_t *cycle)
{
    if (is_on) {
        treetop_requests_cut_off();
        treetop_spool_stop();
    }
}

static ngx_int_t
add_handlers(ngx_conf_t *cf)
{
    ngx_http_core_main_conf_t *core = ngx_http_conf_get_module_main_conf(cf, ngx_http_core_module);
    ngx_http_handler_pt *first = ngx_array_push(&core->phases[NGX_HTTP_PREACCESS_PHASE].handlers);
    ngx_http_handler_pt *last = ngx_array_push(&core->phases[NGX_HTTP_LOG_PHASE].handlers);

    if (first == NULL || last == NULL) {
        return NGX_ERROR;
    }
    *first = preaccess_handler;
    *last = log_handler;
    return NGX_OK;
}

/* Root asks for clients and agents, which are personal data, with a file PATH.personal. */
static ngx_flag_t
wants_personal(const ngx_str_t *spool)
{
    u_char name[NGX_MAX_PATH];
    ngx_file_info_t info;

    *ngx_snprintf(name, sizeof(name) - 1, "%V.personal", spool) = '\0';
    return ngx_file_info(name, &info) != NGX_FILE_ERROR;
}

/* The master opens both files as it does a log, and they are opened again with the logs. */
static char *
set_spool(ngx_conf_t *cf, ngx_command_t *cmd, void *data)
{
    main_conf_t *conf = data;
    ngx_str_t *path = (ngx_str_t *) cf->args->elts + 1;
    ngx_str_t lost;

    if (conf->spool) {
        return "is duplicate";
    }
    if (path->len == 0) {
        return "needs a path";
    }
    lost.len = path->len + sizeof(".lost") - 1;
    lost.data = ngx_pnalloc(cf->pool, lost.len + 1);
    if (lost.data == NULL) {
        return NGX_CONF_ERROR;
    }
    ngx_sprintf(lost.data, "%V.lost%Z", path);
    conf->spool = ngx_conf_open_file(cf->cycle, path);
    conf->lost = ngx_conf_open_file(cf->cycle, &lost);
    if (conf->spool == NULL || conf->lost == NULL) {
        return NGX_CONF_ERROR;
    }
    conf->busy = treetop_busy_open(cf, &conf->spool->name);
    conf->personal = wants_personal(&conf->spool->name);
    return NGX_CONF_OK;
}

static void *
create_main_conf(ngx_conf_t *cf)
{
    return ngx_pcalloc(cf->pool, sizeof(main_conf_t));
}

static void *
create_loc_conf(ngx_conf_t *cf)
{
    loc_conf_t *conf = ngx_palloc(cf->pool, sizeof(loc_conf_t));

    if (conf) {
        conf->count = NGX_CONF_UNSET;
    }
    return conf;
}

static char *
merge_loc_conf(ngx_conf_t *cf, void *parent, void *child)
{
    const loc_conf_t *outer = parent;
    loc_conf_t *conf = child;

    ngx_conf_merge_value(conf->count, outer->count, 1);
    return NGX_CONF_OK;
}

static ngx_command_t commands[] = {
    {
        .name = ngx_string("treetop_spool"),
        .type = NGX_HTTP_MAIN_CONF | NGX_CONF_TAKE1,
        .set = set_spool,
        .conf = NGX_HTTP_MAIN_CONF_OFFSET,
    },
    {
        .name = ngx_string("treetop_count"),
        .type = NGX_HTTP_SRV_CONF | NGX_HTTP_LOC_CONF | NGX_HTTP_LIF_CONF | NGX_CONF_FLAG,
        .set = ngx_conf_set_flag_slot,
        .conf = NGX_HTTP_LOC_CONF_OFFSET,
        .offset = offsetof(loc_conf_t, count),
    },
    ngx_null_command,
};

static ngx_http_module_t context = {
    .postconfiguration = add_handlers,
    .create_main_conf = create_main_conf,
    .create_loc_conf = create_loc_conf,
    .merge_loc_conf = merge_loc_conf,
};

ngx_module_t ngx_http_treetop_module = {
    NGX_MODULE_V1,
    .ctx = &context,
    .commands = commands,
    .type = NGX_HTTP_MODULE,
    .init_module = take_new_settings,
    .init_process = start_process,
    .exit_process = exit_process,
};
