# Alert rules for `hopwire worker`. Scrape the workers' `metrics` addresses in a job named `worker`.
groups:
  - name: hopwire-worker
    rules:
      - alert: HopwireWorkerDown
        expr: up{job=~"worker.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The worker is down. Start it, or read its log.
      - alert: HopwireWorkerTaskFailing
        expr: max by (job, task) (hopwire_worker_failing) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The task has stopped. Run hopwire worker status, which says why.
      # A feed to S3 is behind by up to its period, so raise this if `every` is over 10 minutes.
      - alert: HopwireFeedBehind
        expr: time() - max by (job, task) (hopwire_worker_cursor_seconds > 0) > 900
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The feed is over 15 minutes behind. Run hopwire worker status.
