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
      path: /var/log/nginx/access.log
      # It reads on in a rotated file for so many seconds, but forgets that file when it stops: have it run during a rotation.
      # Do not name the rotated file above, or it is read twice.
      rotate_wait: 21600
      read_from_head: true
      db: /var/lib/fluent-bit/treetop.db
      storage.type: filesystem
      buffer_max_size: 1M
      path_key: file
      offset_key: treetop_offset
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
