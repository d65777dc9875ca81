# The OpenTelemetry Collector (contrib), for `treetop ship --data DIR --receive --listen 127.0.0.1:4318`.
# Each record has its file and offset, so a line counts once however often it is sent.
# Start it with --feature-gates=stanza.synchronousLogEmitter, which its package takes in OTELCOL_OPTIONS.
# Otherwise a kill loses the lines that it has just read, and they are a gap.
extensions:
  file_storage:
    directory: /var/lib/otelcol-contrib/treetop
    create_directory: true
    fsync: true
receivers:
  file_log:
    # The rotated file has the last lines before a rotation. Give its name here, and have logrotate use delaycompress.
    # If that file has been imported or sent already, gzip it before you first use this list. Otherwise its time can be a gap.
    include: [/var/log/nginx/access.log, /var/log/nginx/access.log.1]
    # It reads one file at a time, the rotated one first, so that lines come in order.
    max_concurrent_files: 2
    ordering_criteria:
      regex: (?P<name>.+)
      sort_by: [{sort_type: alphabetical, regex_key: name, ascending: false}]
      top_n: 2
    start_at: beginning
    # If this is lost it reads the files again. Their lines count once, but are a gap if it is stopped meanwhile.
    storage: file_storage
    # A line that is read again after a rotation must come under the same name.
    include_file_name: false
    attributes: {log.file.name: access.log, log.file.path: /var/log/nginx/access.log}
    include_file_record_offset: true
    # By default it replaces bytes that are not UTF-8, and sends a line that is only half written.
    encoding: utf-8-raw
    force_flush_period: 1h
    retry_on_failure: {enabled: true, max_elapsed_time: 0}
exporters:
  otlp_http:
    endpoint: http://127.0.0.1:4318
    # By default it drops lines after five minutes or when its queue is full.
    retry_on_failure: {initial_interval: 1s, max_interval: 10s, max_elapsed_time: 0}
    sending_queue:
      storage: file_storage
      block_on_overflow: true
      # One large request at a time keeps a backlog in order, so that its lines count in their own windows.
      num_consumers: 1
      batch: {sizer: bytes, flush_timeout: 1s, min_size: 1000000, max_size: 4000000}
    # From another machine, which needs https and a token of its own:
    # headers: {Authorization: "Bearer ${env:TREETOP_TOKEN}"}
service:
  extensions: [file_storage]
  pipelines:
    logs: {receivers: [file_log], exporters: [otlp_http]}
