# Fluent Bit, for `treetop ship --data DIR --receive --listen 127.0.0.1:4318`.
# Each record has its file and offset, and not the time of its reading, so a line counts once however often it is sent.
# It sends a backlog out of order, so the windows of that time are incomplete. Totals stay exact.
service:
  flush: 1
  storage.path: /var/lib/fluent-bit/treetop
  storage.sync: full
  scheduler.base: 1
  scheduler.cap: 10
pipeline:
  inputs:
    - name: tail
      # The rotated file has the last lines before a rotation. Give its name here, and have logrotate use delaycompress.
      # If that file has been imported or sent already, gzip it before you first use this list. Otherwise its time can be a gap.
      path: /var/log/nginx/access.log,/var/log/nginx/access.log.1
      # It reads a rotated file again after so many seconds, and after a restart. Its lines count once, but are a gap if it is stopped meanwhile.
      rotate_wait: 2764800
      read_from_head: true
      db: /var/lib/fluent-bit/treetop.db
      storage.type: filesystem
      buffer_max_size: 1M
      path_key: file
      offset_key: treetop_offset
  filters:
    # A line that is read again after a rotation must come under the same name, with its fields in the same order.
    - name: modify
      match: "*"
      set: file /var/log/nginx/access.log
      move_to_start: file
  outputs:
    - name: http
      match: "*"
      host: 127.0.0.1
      port: 4318
      uri: /v1/lines
      format: json_lines
      json_date_key: false
      compress: gzip
      # By default it drops lines after one retry.
      retry_limit: no_limits
      # From another machine, which needs a token of its own:
      # tls: on
      # header: Authorization Bearer ${TREETOP_TOKEN}
