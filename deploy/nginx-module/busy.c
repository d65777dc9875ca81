/*
 * A worker that is killed writes no line for its requests under way. So while it has any, it keeps
 * the time in a slot of the file SPOOL.busy, which it has locked. Any worker that finds a time in a
 * slot with no lock writes a cutoff line for it. So does the spool's keeper, while nginx is down.
 */

#include "treetop.h"

/* A slot is cleared at most once in this time, so a busy worker seldom writes it. */
#define CLEAR_MSEC 100

#define RENEW_MSEC 1000

#define SLOTS NGX_MAX_PROCESSES

static ngx_fd_t fd = NGX_INVALID_FILE;
static ngx_int_t own_slot;
static ngx_flag_t is_busy, is_noted;
static ngx_msec_t cleared_at;
static ngx_event_t noting;

static ngx_flag_t
lock(ngx_int_t slot, short type)
{
    struct flock range = {.l_type = type, .l_whence = SEEK_SET, .l_start = slot, .l_len = 1};

    return fcntl(fd, F_SETLK, &range) == 0;
}

static ngx_flag_t
write_slot(ngx_int_t slot, int64_t time)
{
    return pwrite(fd, &time, sizeof(time), slot * sizeof(time)) == sizeof(time);
}

/* The caller has the slot's lock. */
static void
report_slot(ngx_int_t slot)
{
    u_char line[sizeof("\ttreetop cutoff .000") + NGX_INT64_LEN + TREETOP_LINE_END];
    int64_t time = 0;

    if (pread(fd, &time, sizeof(time), slot * sizeof(time)) == sizeof(time) && time) {
        treetop_spool_append(line, ngx_sprintf(line, "\ttreetop cutoff %L.000", time));
        (void) write_slot(slot, 0); /* else it is reported again */
    }
}

void
treetop_busy_report_killed(void)
{
    int64_t times[SLOTS];
    ssize_t size = fd == NGX_INVALID_FILE ? 0 : pread(fd, times, sizeof(times), 0);

    for (ngx_int_t slot = 0; slot < size / (ssize_t) sizeof(times[0]); slot++) {
        if (times[slot] && slot != own_slot && lock(slot, F_WRLCK)) {
            report_slot(slot);
            (void) lock(slot, F_UNLCK);
        }
    }
}

/* Brings the slot up to date. */
static void
note(ngx_event_t *ev)
{
    if (is_busy) {
        is_noted = write_slot(own_slot, ngx_time()) || is_noted;
    } else if (is_noted) {
        is_noted = !write_slot(own_slot, 0);
        cleared_at = ngx_current_msec;
    }
    if (is_busy) {
        ngx_add_timer(ev, RENEW_MSEC);
    } else if (ev->timer_set) {
        ngx_del_timer(ev);
    }
}

/* Takes whether the worker has any request under way, whenever that may have changed. */
void
treetop_busy_set(ngx_flag_t has_requests)
{
    is_busy = has_requests;
    if (fd == NGX_INVALID_FILE) {
        return;
    }
    if (is_busy ? !noting.timer_set : ngx_current_msec - cleared_at >= CLEAR_MSEC) {
        note(&noting);
    } else if (!is_busy) {
        ngx_add_timer(&noting, CLEAR_MSEC); /* this brings forward any later timer */
    }
}

/* Clears the slot at once, for a worker that has written the lines of all its requests. */
void
treetop_busy_stop(void)
{
    is_busy = 0;
    note(&noting);
    fd = NGX_INVALID_FILE;
}

/* It does nothing if the master could not open the file. */
void
treetop_busy_start(ngx_fd_t file, ngx_log_t *log)
{
    fd = file;
    noting.handler = note;
    noting.log = log;
    noting.cancelable = 1;
    for (own_slot = 0; fd != NGX_INVALID_FILE && own_slot < SLOTS; own_slot++) {
        if (lock(own_slot, F_WRLCK)) {
            report_slot(own_slot);
            treetop_busy_report_killed();
            return;
        }
    }
    fd = NGX_INVALID_FILE;
}

/* The master opens the file, which is closed with its settings. nginx starts even if that fails. */
ngx_fd_t
treetop_busy_open(ngx_conf_t *cf, const ngx_str_t *spool)
{
    u_char name[NGX_MAX_PATH];
    ngx_pool_cleanup_t *cleanup = ngx_pool_cleanup_add(cf->pool, sizeof(ngx_pool_cleanup_file_t));
    ngx_file_info_t info;
    ngx_fd_t file;

    *ngx_snprintf(name, sizeof(name) - 1, "%V.busy", spool) = '\0';
    file = cleanup ? open((char *) name, O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600) : -1;
    if (file == NGX_INVALID_FILE) {
        ngx_conf_log_error(NGX_LOG_WARN, cf, ngx_errno,
                           "treetop: cannot open \"%s\", so a killed worker goes unnoticed", name);
        return file;
    }
    /* The keeper is in the spool's group. */
    if (ngx_file_info(spool->data, &info) == 0 && fchown(file, (uid_t) -1, info.st_gid) == 0) {
        (void) fchmod(file, 0600 | (info.st_mode & 0060));
    }
    /* The log of cf is that of the earlier settings, which a reload frees before this runs. */
    cleanup->handler = ngx_pool_cleanup_file;
    *(ngx_pool_cleanup_file_t *) cleanup->data =
        (ngx_pool_cleanup_file_t){.fd = file, .name = spool->data, .log = &cf->cycle->new_log};
    return file;
}
