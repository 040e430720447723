# For `promtool test rules`. Every series is healthy for an hour, and then unhealthy for one.
rule_files: [worker-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="worker"}', values: '1x59 0+0x59'}
      - {series: 'hopwire_worker_failing{job="worker", task="feed.a"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_worker_cursor_seconds{job="worker", task="feed.a"}', values: '0+60x59 3540+0x59'}
      - {series: 'hopwire_worker_cursor_seconds{job="worker", task="feed.new"}', values: '0+0x119'}
      - {series: 'hopwire_worker_refused_total{job="worker", task="job.a.b"}', values: '0+0x59 0+1x59'}
    promql_expr_test:
      - {expr: 'count(ALERTS)', eval_time: 59m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 119m, exp_samples: [{labels: '{}', value: 4}]}
