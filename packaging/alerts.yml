# Example Prometheus alert rules for the scrape job "memtide". operations.md says what to do about each.
groups:
  - name: memtide
    rules:
      - alert: MemtideServerDown
        expr: up{job="memtide"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer, so its tenants may have no cache."

      - alert: MemtideFleetSplit
        expr: memtide_members < 0.9 * scalar(count(memtide_members))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} knows only {{ $value }} servers."

      - alert: MemtideDeadMembers
        expr: max(memtide_dead_members) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The fleet has lost {{ $value }} servers that did not shut down in order."

      - alert: MemtideSeedsUnreachable
        expr: memtide_seeds_unreachable == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches none of its seeds."

      - alert: MemtideDuplicateName
        expr: max(memtide_duplicate_names) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Several servers have the same name."

      - alert: MemtideReloadRejected
        expr: memtide_last_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejected its configuration file and runs with the previous one."

      - alert: MemtideCertificateExpiring
        expr: memtide_tenant_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.tenant }} on {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

      - alert: MemtideTenantShortOfMemory
        expr: >-
          rate(memtide_tenant_misses_total[5m])
            > 0.2 * (rate(memtide_tenant_misses_total[5m]) + rate(memtide_tenant_hits_total[5m]))
          and rate(memtide_tenant_evictions_total[5m]) > 0
          and memtide_tenant_marginal_utility > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.tenant }} misses over 20% of its gets and would gain from more memory."

      - alert: MemtideIdleMemoryLow
        expr: sum(memtide_idle_bytes) / sum(memtide_pool_bytes * memtide_may_lend) < 0.05
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Under 5% of the memory of the servers that may lend is idle."

      - alert: MemtideRemoteReadsFailing
        expr: rate(memtide_tenant_remote_read_failures_total[5m]) > 0.01 * rate(memtide_tenant_remote_hits_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the remote reads of {{ $labels.tenant }} fail."

      - alert: MemtideLenderSlow
        expr: >-
          histogram_quantile(0.99, sum by (lender, le) (rate(memtide_lender_read_duration_seconds_bucket[2m]))) > 0.005
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Reads from the lender {{ $labels.lender }} have a p99 of {{ $value | humanizeDuration }}."

      - alert: MemtideChecksumFailures
        expr: increase(memtide_tenant_checksum_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.tenant }} received corrupt bytes from a lender, and answered with misses."

      - alert: MemtideWarmingUnsafe
        expr: >-
          max without (state) (memtide_tenant_warming_state{state=~"ending|ended"}) == 1
          or increase(memtide_tenant_warming_foreign_writes_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.tenant }} on {{ $labels.instance }} and its warm_from source may differ."

      - alert: MemtideTenantFlushed
        expr: increase(memtide_tenant_flushes_total[5m]) > 0
        labels: {severity: info}
        annotations:
          summary: "A client has flushed {{ $labels.tenant }} on {{ $labels.instance }}."

      # After a recall with notice, the items that find no other memory count as evicted.
      - alert: MemtideRemoteItemsLost
        expr: >-
          sum without (cause) (increase(memtide_tenant_removed_items_total{cause=~"recalled|lender_lost"}[5m]))
            > 0.1 * max_over_time(memtide_tenant_items[5m])
          or
          sum without (cause) (increase(memtide_tenant_removed_items_total{cause=~"recalled|lender_lost|evicted"}[5m]))
            > 0.1 * max_over_time(memtide_tenant_items[5m])
          and increase(memtide_tenant_unreplaced_bytes_total[5m]) > 0.1 * max_over_time(memtide_tenant_live_bytes[5m])
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.tenant }} has lost over 10% of its items to a recall or with a lender."

      - alert: MemtideAuthenticationsFailing
        expr: rate(memtide_tenant_authentication_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Clients of {{ $labels.tenant }} keep failing to authenticate."

      - alert: MemtideServerLeftDrained
        expr: memtide_draining == 1
        for: 6h
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} has been drained for 6 hours."
