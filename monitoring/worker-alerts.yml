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
          summary: The task has stopped. Run hopwire worker status, or for a job hopwire job status.
      - alert: HopwireJobHasFailures
        expr: sum by (job, task) (increase(hopwire_worker_refused_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: The job refused some objects. Run hopwire job status, and then hopwire job retry.
      # A feed to S3 is behind by up to its period, so raise this if `every` is over 10 minutes.
      - alert: HopwireFeedBehind
        expr: time() - max by (job, task) (hopwire_worker_cursor_seconds > 0) > 900
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The feed is over 15 minutes behind. Run hopwire worker status.
