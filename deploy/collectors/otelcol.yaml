# The OpenTelemetry Collector (contrib), for `treetop ship --data DIR --receive --listen 127.0.0.1:4318`.
# Each record has its file and offset, so a line counts once however often it is sent.
extensions:
  file_storage:
    directory: /var/lib/otelcol-contrib/treetop
    create_directory: true
    fsync: true
receivers:
  file_log:
    include: [/var/log/nginx/access.log]
    start_at: beginning
    storage: file_storage
    include_file_path: true
    include_file_record_offset: true
    retry_on_failure: {enabled: true, max_elapsed_time: 0}
exporters:
  otlp_http:
    endpoint: http://127.0.0.1:4318
    # By default it drops lines after five minutes or when its queue is full, and Treetop would not know.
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
