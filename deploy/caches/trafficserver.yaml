# Traffic Server's logging.yaml, for `treetop ship --rotated 'treetop.log_*.old' /var/log/trafficserver/treetop.log`.
# This is the stock squid format as text, with the URL that the client asked for (cquuc) in place of the
# remapped one, and the size of the body (pscl) in place of that with the headers.
logging:
  formats:
    - name: treetop
      format: '%<cqtq> %<ttms> %<chi> %<crc>/%<pssc> %<pscl> %<cqhm> %<cquuc> %<caun> %<phr>/%<shn> %<psct>'
  logs:
    - filename: treetop
      format: treetop
      mode: ascii
