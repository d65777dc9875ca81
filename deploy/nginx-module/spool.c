/* Appends lines to the spool, reports those that are lost, and holds the worker's lock on it. */

#include "treetop.h"

/* A worker locks the byte at this offset plus its process id. */
#define FIRST_LOCK ((off_t) 1 << 32)

#define UPKEEP_MSEC 1000

static ngx_open_file_t *spool;
static ngx_open_file_t *lost_file;
static ngx_uint_t lost_lines; /* those that no line of the spool tells of yet */
static ngx_event_t upkeep;

/* One write, so that the lines of several workers cannot mix. */
static ngx_err_t
write_line(u_char *line, u_char *end)
{
    ssize_t written;

    end = ngx_sprintf(end, " %08xD .\n", ngx_crc32_long(line, end - line));
    written = ngx_write_fd(spool->fd, line, end - line);
    if (written == -1) {
        return ngx_errno;
    }
    return written < end - line ? NGX_ENOSPC : 0;
}

static void
report_lost_lines(void)
{
    u_char line[sizeof("\ttreetop nginx2lost .000 ") + NGX_TIME_T_LEN + NGX_INT_T_LEN
                + TREETOP_LINE_END];
    u_char *end;
    const ngx_time_t *now = ngx_timeofday();

    if (lost_lines == 0) {
        return;
    }
    end = ngx_sprintf(line, "\ttreetop nginx2lost %T.%03M %ui", now->sec, now->msec, lost_lines);
    if (write_line(line, end) == 0) {
        lost_lines = 0;
    }
}

/*
 * A spool that refuses a line may refuse the report of it too, until this worker is gone. So the
 * loss is also noted in the length and the time of SPOOL.lost, which take no room on a disk.
 */
void
treetop_spool_lose(ngx_err_t cause)
{
    if (lost_lines++ == 0) {
        ngx_log_error(NGX_LOG_ALERT, upkeep.log, cause, "treetop: \"%V\" lacks a line",
                      &spool->name);
    }
    if (ftruncate(lost_file->fd, 1) == -1 && lost_lines == 1) {
        ngx_log_error(NGX_LOG_ALERT, upkeep.log, ngx_errno, "treetop: cannot note that in \"%V\"",
                      &lost_file->name);
    }
}

/* The caller leaves TREETOP_LINE_END bytes of room after end. */
void
treetop_spool_append(u_char *line, u_char *end)
{
    ngx_err_t err = write_line(line, end);

    if (err) {
        treetop_spool_lose(err);
    }
}

/*
 * The lock shows that this worker writes to this very file. It is a process's lock, since workers
 * share their master's open file. So it ends with the worker, and when the worker reopens its logs.
 */
static void
keep_up(ngx_event_t *ev)
{
    struct flock lock = {
        .l_type = F_WRLCK,
        .l_whence = SEEK_SET,
        .l_start = FIRST_LOCK + ngx_pid,
        .l_len = 1,
    };

    (void) fcntl(spool->fd, F_SETLK, &lock); /* a worker with no lock is reported as a gap */
    report_lost_lines();
    ngx_add_timer(ev, UPKEEP_MSEC);
}

/* nginx calls this just before it reopens the file. */
static void
lock_again_soon(ngx_open_file_t *file, ngx_log_t *log)
{
    if (upkeep.timer_set) { /* nginx does not move a timer by less than 300 ms */
        ngx_del_timer(&upkeep);
    }
    ngx_add_timer(&upkeep, 0);
}

void
treetop_spool_start(ngx_open_file_t *spool_file, ngx_open_file_t *lost, ngx_log_t *log)
{
    spool = spool_file;
    lost_file = lost;
    lost_file->flush = lock_again_soon; /* the spool's own hook may be an access_log's */
    upkeep.handler = keep_up;
    upkeep.log = log;
    upkeep.cancelable = 1;
    keep_up(&upkeep);
}

void
treetop_spool_stop(void)
{
    report_lost_lines();
    if (upkeep.timer_set) {
        ngx_del_timer(&upkeep);
    }
}
