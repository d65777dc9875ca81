# Vector, for `treetop ship --data DIR --receive --listen 127.0.0.1:4318`.
# Each record has its file and offset, and not the time of its reading, so a line counts once however often it is sent.
# This file follows Vector's reference. Unlike the two beside it, it has not been run with the real program.
sources:
  access_log:
    type: file
    include: [/var/log/nginx/access.log]
    offset_key: treetop_offset
sinks:
  treetop:
    type: http
    inputs: [access_log]
    uri: http://127.0.0.1:4318/v1/lines
    encoding: {codec: json, except_fields: [timestamp]}
    framing: {method: newline_delimited}
    compression: gzip
    batch: {max_bytes: 2000000, timeout_secs: 1}
    request: {concurrency: 1, retry_max_duration_secs: 10}
    acknowledgements: {enabled: true}
    # From another machine, which needs https and a token of its own:
    # auth: {strategy: bearer, token: "SECRET"}
