# For `promtool test rules`. In each pair of series, only the first warrants an alert.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 30s
    input_series:
      - {series: 'up{job="memtide",instance="dead"}', values: 0+0x30}
      - {series: 'up{job="memtide",instance="live"}', values: 1+0x30}
      - {series: 'memtide_lender_read_duration_seconds_bucket{lender="slow",le="0.001024"}', values: 0+900x30}
      - {series: 'memtide_lender_read_duration_seconds_bucket{lender="fast",le="0.001024"}', values: 0+999x30}
      - {series: 'memtide_lender_read_duration_seconds_bucket{lender="slow",le="0.032768"}', values: 0+1000x30}
      - {series: 'memtide_lender_read_duration_seconds_bucket{lender="fast",le="0.032768"}', values: 0+1000x30}
      - {series: 'memtide_lender_read_duration_seconds_bucket{lender="slow",le="+Inf"}', values: 0+1000x30}
      - {series: 'memtide_lender_read_duration_seconds_bucket{lender="fast",le="+Inf"}', values: 0+1000x30}
      - {series: 'memtide_tenant_flushes_total{tenant="a"}', values: 0+0x25 1+0x4}
      - {series: 'memtide_tenant_flushes_total{tenant="b"}', values: 1+0x30}
      - {series: 'memtide_tenant_removed_items_total{tenant="a",cause="recalled"}', values: 0+0x25 500+0x4}
      - {series: 'memtide_tenant_removed_items_total{tenant="b",cause="evicted"}', values: 0+0x25 500+0x4}
      - {series: 'memtide_tenant_items{tenant="a"}', values: 1000+0x25 500+0x4}
      - {series: 'memtide_tenant_items{tenant="b"}', values: 1000+0x25 500+0x4}
      - {series: 'memtide_tenant_authentication_failures_total{tenant="a"}', values: 0+1x30}
      - {series: 'memtide_tenant_authentication_failures_total{tenant="b"}', values: 0+0x25 1+0x4}
      - {series: 'memtide_tenant_certificate_expiry_seconds{tenant="a"}', values: 1100000+0x30}
      - {series: 'memtide_tenant_certificate_expiry_seconds{tenant="b"}', values: 1300000+0x30}
      - {series: 'memtide_tenant_warming_state{tenant="a",state="ended"}', values: 1+0x30}
      - {series: 'memtide_tenant_warming_state{tenant="b",state="ended"}', values: 0+0x30}
      - {series: 'memtide_tenant_warming_state{tenant="b",state="copied"}', values: 1+0x30}
      - {series: 'memtide_tenant_warming_foreign_writes_total{tenant="c"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (alertname, instance, lender, tenant) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MemtideServerDown",instance="dead"}', value: 1}
          - {labels: '{alertname="MemtideLenderSlow",lender="slow"}', value: 1}
          - {labels: '{alertname="MemtideWarmingUnsafe",tenant="a"}', value: 1}
          - {labels: '{alertname="MemtideWarmingUnsafe",tenant="c"}', value: 1}
          - {labels: '{alertname="MemtideTenantFlushed",tenant="a"}', value: 1}
          - {labels: '{alertname="MemtideRemoteItemsLost",tenant="a"}', value: 1}
          - {labels: '{alertname="MemtideAuthenticationsFailing",tenant="a"}', value: 1}
          - {labels: '{alertname="MemtideCertificateExpiring",tenant="a"}', value: 1}
  - interval: 30s
    input_series:
      - {series: 'memtide_tenant_removed_items_total{tenant="drained",cause="evicted"}', values: 0+0x25 500+0x4}
      - {series: 'memtide_tenant_removed_items_total{tenant="full",cause="evicted"}', values: 0+50x30}
      - {series: 'memtide_tenant_removed_items_total{tenant="empty",cause="evicted"}', values: 0+0x30}
      - {series: 'memtide_tenant_unreplaced_bytes_total{tenant="drained"}', values: 0+0x25 5000+0x4}
      - {series: 'memtide_tenant_unreplaced_bytes_total{tenant="full"}', values: 0+0x25 100+0x4}
      - {series: 'memtide_tenant_unreplaced_bytes_total{tenant="empty"}', values: 0+0x25 5000+0x4}
      - {series: 'memtide_tenant_items{tenant="drained"}', values: 1000+0x25 500+0x4}
      - {series: 'memtide_tenant_items{tenant="full"}', values: 1000+0x30}
      - {series: 'memtide_tenant_items{tenant="empty"}', values: 1000+0x30}
      - {series: 'memtide_tenant_live_bytes{tenant="drained"}', values: 10000+0x25 5000+0x4}
      - {series: 'memtide_tenant_live_bytes{tenant="full"}', values: 10000+0x30}
      - {series: 'memtide_tenant_live_bytes{tenant="empty"}', values: 10000+0x30}
    promql_expr_test:
      - expr: count by (alertname, tenant) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="MemtideRemoteItemsLost",tenant="drained"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'memtide_idle_bytes{instance="a"}', values: 0+0x40}
      - {series: 'memtide_pool_bytes{instance="a"}', values: 1000+0x40}
      - {series: 'memtide_may_lend{instance="a"}', values: 1+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="MemtideIdleMemoryLow"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'memtide_idle_bytes{instance="a"}', values: 0+0x40}
      - {series: 'memtide_pool_bytes{instance="a"}', values: 1000+0x40}
      - {series: 'memtide_may_lend{instance="a"}', values: 0+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []
