# Vector, for `treetop ship --data DIR --receive --listen 127.0.0.1:4318`.
# Each record has its file and offset, and not the time of its reading, so a line counts once however often it is sent.
# This file follows Vector's reference. Unlike the two beside it, it has not been run with the real program.
sources:
  access_log:
    type: file
    # The rotated file has the last lines before a rotation. Give its name here, and have logrotate use delaycompress.
    # If that file has been imported or sent already, gzip it before you first use this list. Otherwise its time can be a gap.
    include: [/var/log/nginx/access.log, /var/log/nginx/access.log.1]
    oldest_first: true
    max_line_bytes: 1048576
    offset_key: treetop_offset
transforms:
  named:
    type: remap
    inputs: [access_log]
    # A line that is read again after a rotation must come under the same name.
    source: .file = "/var/log/nginx/access.log"
sinks:
  treetop:
    type: http
    inputs: [named]
    uri: http://127.0.0.1:4318/v1/lines
    encoding: {codec: json, except_fields: [timestamp]}
    framing: {method: newline_delimited}
    compression: gzip
    batch: {max_bytes: 2000000, timeout_secs: 1}
    request: {concurrency: 1, retry_max_duration_secs: 10}
    acknowledgements: {enabled: true}
    # From another machine, which needs https and a token of its own:
    # auth: {strategy: bearer, token: "SECRET"}
