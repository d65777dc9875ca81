# The Debian and RPM packages. `make dist` builds them from the repository's root, and sets ARCH and VERSION.
name: treetop
arch: ${ARCH}
version: ${VERSION}
section: net
priority: optional
maintainer: Treetop maintainers <treetop@fernway.example>
homepage: https://github.com/fernway/treetop
description: |-
  exact top k items across thousands of caches
  Treetop ranks the objects that a fleet of content caches serves, without
  shipping the counts over the caches' slow links. This package has the branch,
  the coordinator, the log shipper and the command line.
depends: [systemd, procps] # procps has the kill that reloads a coordinator
recommends: [ca-certificates, logrotate]
overrides:
  deb:
    suggests: [libnginx-mod-http-treetop]
  rpm:
    depends: [systemd, /usr/bin/kill]
umask: 0o022
contents:
  - {src: "dist/treetop-linux-${ARCH}", dst: /usr/bin/treetop, expand: true}
  - {src: deploy/systemd, dst: /usr/lib/systemd/system, type: tree}
  - {src: deploy/package/generator, dst: /usr/lib/systemd/system-generators/treetop}
  - {src: deploy/package/sysusers.conf, dst: /usr/lib/sysusers.d/treetop.conf}
  - {src: deploy/package/tmpfiles.conf, dst: /usr/lib/tmpfiles.d/treetop.conf}
  - {src: deploy/package/sysctl.conf, dst: /usr/lib/sysctl.d/30-treetop.conf}
  - {src: deploy/package/logrotate.conf, dst: /etc/logrotate.d/treetop, type: config|noreplace}
  - {src: deploy/package/varnishncsa, dst: /usr/lib/treetop/varnishncsa}
  - {src: deploy/caches/varnishncsa.conf, dst: /usr/lib/systemd/system/treetop-varnishncsa.service.d/command.conf}
  - {src: deploy/caches/nginx.conf, dst: /usr/share/treetop/spool/nginx.conf}
  - {src: deploy/caches/nginx-uncounted.conf, dst: /usr/share/treetop/spool/nginx-uncounted.conf}
  - {src: deploy/nginx-module, dst: /usr/share/treetop/nginx-module, type: tree}
  - {src: deploy/caches/squid.conf, dst: /usr/share/treetop/spool/squid.conf}
  - {src: deploy/caches/varnish.conf, dst: /usr/share/treetop/spool/varnish.conf}
  - {src: deploy/caches/varnish-steps.conf, dst: /usr/share/treetop/spool/varnish-steps.conf}
  - {src: deploy/caches/treetop.vcl, dst: /usr/share/treetop/spool/treetop.vcl}
  - {src: deploy/caches/trafficserver.yaml, dst: /usr/share/treetop/examples/trafficserver.yaml}
  - {src: deploy/collectors/fluent-bit.yaml, dst: /usr/share/treetop/examples/fluent-bit.yaml}
  - {src: deploy/collectors/otelcol.yaml, dst: /usr/share/treetop/examples/otelcol.yaml}
  - {src: deploy/collectors/vector.yaml, dst: /usr/share/treetop/examples/vector.yaml}
  - {src: deploy/alerts.yml, dst: /usr/share/treetop/alerts.yml}
  - {src: deploy/grafana.json, dst: /usr/share/treetop/grafana.json}
  - {src: dist/manual, dst: /usr/share/doc/treetop, type: tree}
  - {src: dist/changelog.gz, dst: /usr/share/doc/treetop/changelog.gz}
  - {src: dist/NOTICES, dst: /usr/share/doc/treetop/copyright}
scripts:
  postinstall: deploy/package/postinst
  preremove: deploy/package/prerm
  postremove: deploy/package/postrm
