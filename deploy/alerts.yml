# Example Prometheus rules for Treetop. Each names the page that says what to do.
#
# The first group needs only the coordinators to be scraped, since they know the
# state of every branch. Scraping a branch costs its link more than Treetop does,
# so the other groups are for a Prometheus on site. To name branches, the first needs
# /metrics/branches too, and those on traffic a standing question: see docs/guide/dashboards.md.
groups:
  - name: treetop-fleet
    rules:
      - alert: TreetopCoordinatorDown
        expr: up{job="treetop-coordinator"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Coordinator {{ $labels.instance }} does not answer."
          runbook: docs/guide/runbook.md#a-coordinator-is-down

      - alert: TreetopStateNotSaved
        expr: treetop_ledger_up == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Coordinator {{ $labels.instance }} cannot write to etcd, or to its data folder."
          runbook: docs/guide/runbook.md#etcd-is-down

      - alert: TreetopMirrorIsOld
        expr: treetop_mirror_age_seconds > 60
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Standby {{ $labels.instance }} does not get the views of the active coordinator, so a takeover would be slow."
          runbook: docs/guide/runbook.md#a-standby-is-not-in-touch

      - alert: TreetopCoordinatorsApart
        expr: treetop_coordinators_heard < scalar(count(treetop_coordinators_heard)) - 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Coordinator {{ $labels.instance }} does not hear all the others, so a takeover would be slow."
          runbook: docs/guide/runbook.md#a-standby-is-not-in-touch

      # About 1% of a large fleet is always out.
      - alert: TreetopManyBranchesDown
        expr: sum without (state) (treetop_branches{state="down"}) > 0.05 * sum without (state) (treetop_branches)
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} branches cannot reach {{ $labels.instance }}."
          runbook: docs/guide/runbook.md#a-branch-is-down

      - alert: TreetopBranchBehind
        expr: max(treetop_branches{state="behind"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} branches lack data that nobody has replayed, or have a gap that nobody has accepted."
          branches: '{{ range "topk(20, max by (branch) (treetop_branch_behind))" | query }}{{ .Labels.branch }} {{ end }}'
          runbook: docs/guide/runbook.md#a-branch-is-behind

      # The warning itself waits a minute, which covers a restart.
      - alert: TreetopBranchNotFed
        expr: max(treetop_branch_warnings{code="not_fed"}) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} branches have a shipper that has stopped or is far behind, so their counts are old."
          branches: '{{ range printf "topk(20, max by (branch) (treetop_branch_warning{code=%q}))" "not_fed" | query }}{{ .Labels.branch }} {{ end }}'
          runbook: docs/guide/runbook.md#a-branch-is-not-fed

      - alert: TreetopBackupOld
        expr: max(treetop_branch_warnings{code="backup_old"}) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} branches have no recent backup."
          branches: '{{ range printf "topk(20, max by (branch) (treetop_branch_warning{code=%q}))" "backup_old" | query }}{{ .Labels.branch }} {{ end }}'
          runbook: docs/guide/operating.md#backups

      - alert: TreetopBranchRefusingUpdates
        expr: max by (code) (treetop_branch_warnings{code=~"disk|nearly_full"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} branches cannot take all updates or new keys, or soon will not ({{ $labels.code }})."
          branches: '{{ range printf "topk(20, max by (branch) (treetop_branch_warning{code=%q}))" $labels.code | query }}{{ .Labels.branch }} {{ end }}'
          runbook: docs/guide/runbook.md#a-branch-refuses-updates

      - alert: TreetopBranchMisconfigured
        expr: max by (code) (treetop_branch_warnings{code=~"duplicate|protocol_violation|settings_differ|certificate_refused|certificate_expiring|clock_skew|many_producers"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} branches have the warning {{ $labels.code }}."
          branches: '{{ range printf "topk(20, max by (branch) (treetop_branch_warning{code=%q}))" $labels.code | query }}{{ .Labels.branch }} {{ end }}'
          runbook: docs/guide/runbook.md#a-branch-has-a-warning

      # The next two are on means over the standing question's window. With a long `for`, they would fire once the trouble had ended.
      - alert: TreetopLinkFull
        expr: >-
          max by (branch, region) (treetop_traffic_link_share{branch!=""}) > 0.8
          or max by (branch, region) (treetop_traffic_least_link_share{branch!=""}) > 0.8
          or max by (branch, region) (treetop_traffic_fetching_link_share{branch!=""}) > 0.8
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The cache at {{ $labels.branch }} is fetching {{ $value | humanizePercentage }} of what its link can carry."
          runbook: docs/guide/asking.md#an-incident

      # An error counts as no request. The floors keep a quiet shop's few failures or misses from raising these two.
      - alert: TreetopServerErrors
        expr: >-
          max by (branch, region) (treetop_traffic_per_second{branch!="", counter="errors_5xx"} or treetop_traffic_least_per_second{branch!="", counter="errors_5xx"}) > 0.1
          unless max by (branch, region) (treetop_traffic_per_second{counter="errors_5xx"} or treetop_traffic_least_per_second{counter="errors_5xx"})
          <= 0.05 * max by (branch, region) (treetop_traffic_per_second{counter="requests"} or treetop_traffic_least_per_second{counter="requests"})
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The cache at {{ $labels.branch }} has lately given {{ $value | humanize }} server errors a second."
          runbook: docs/guide/asking.md#who-and-why

      - alert: TreetopHitRatioFell
        expr: >-
          max by (branch, region) (treetop_traffic_hit_ratio{branch!=""})
          < 0.5 * max by (branch, region) (avg_over_time(treetop_traffic_hit_ratio{branch!=""}[1d]))
          and max by (branch, region) (treetop_traffic_per_second{branch!="", counter="requests"}) > 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The hit ratio at {{ $labels.branch }} is {{ $value | humanizePercentage }}, under half of its mean for the last day."
          runbook: docs/guide/asking.md#who-and-why

      - alert: TreetopCertificateExpiring
        expr: treetop_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.use }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/guide/operating.md#renewing-and-revoking

      - alert: TreetopFamiliarQuestionsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(treetop_question_seconds_bucket{class="familiar"}[1h]))) > 2
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of familiar questions wait over {{ $value | humanizeDuration }}."
          runbook: docs/guide/runbook.md#questions-are-slow-or-refused

      - alert: TreetopQuestionsRefused
        expr: sum(rate(treetop_questions_total{outcome="refused"}[10m])) > 0.01 * sum(rate(treetop_questions_total[10m]))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Coordinators are too busy for over 1% of questions."
          runbook: docs/guide/runbook.md#questions-are-slow-or-refused

  - name: treetop-branch
    rules:
      - alert: TreetopDataDamaged
        expr: treetop_store_damaged == 1
        labels: {severity: page}
        annotations:
          summary: "The data folder of {{ $labels.instance }} is damaged."
          runbook: docs/guide/runbook.md#a-data-folder-is-damaged

  - name: treetop-ship
    rules:
      - alert: TreetopShipperStuck
        expr: time() - treetop_ship_acknowledged_timestamp_seconds > 300 or rate(treetop_ship_failures_total[5m]) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot read its log or reach its branch."
          runbook: docs/reference/shipping.md#the-shipper-complains

      - alert: TreetopBadLogLines
        expr: rate(treetop_ship_bad_lines_total[15m]) > 0.01 * rate(treetop_ship_lines_total[15m])
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot understand over 1% of its log."
          runbook: docs/reference/shipping.md#the-shipper-complains

      - alert: TreetopLogLinesLost
        # A loss that is found at a start is in the first sample. increase() misses it if no sample came before, or the last process had the same count.
        expr: >-
          increase(treetop_ship_gaps_total[1h]) > 0
          or (treetop_ship_gaps_total > 0 unless treetop_ship_gaps_total offset 1h)
          or (treetop_ship_gaps_total > 0 and resets(treetop_ship_lines_total[1h]) > 0)
          or increase(treetop_ship_lost_batches_total[1h]) > 0
          or (treetop_ship_lost_batches_total > 0 unless treetop_ship_lost_batches_total offset 1h)
          or (treetop_ship_lost_batches_total > 0 and resets(treetop_ship_lines_total[1h]) > 0)
          or increase(treetop_ship_refusals_total[1h]) > 0
          or (treetop_ship_refusals_total > 0 unless treetop_ship_refusals_total offset 1h)
          or (treetop_ship_refusals_total > 0 and resets(treetop_ship_lines_total[1h]) > 0)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found a gap in its log, lacks batches to send again, or had lines refused."
          runbook: docs/reference/shipping.md#the-shipper-complains
