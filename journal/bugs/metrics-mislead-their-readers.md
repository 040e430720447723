# A counter fell, a metric lacked the commit, and traces were dropped too soon

**Fixed.** Found by reading the code against what Prometheus and OTLP expect.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `hopwire_scrubs_total` fell during a drain, which Prometheus takes for a restart | It was the least count of any replica, and a new replica begins at zero | It rises once every part has been read again since it last rose | `the_count_of_scrubs_does_not_fall_when_a_replica_arrives` |
| `hopwire_build_info` could not show an upgrade | Every build has the same version number | A label `commit` | `a_metric_names_the_commit_that_runs` |
| A collector's restart lost the traces of that moment | Only the statuses that mean "busy" were tried again | A connection that is refused or dropped is tried again too, within the same 5 s | `a_collector_that_refuses_or_drops_the_connection_is_tried_again` |

Keeping the highest value so far was rejected for the counter. It would stand still until a new replica had caught up with the oldest, which could take months.
The counter is worked out when the metrics are read, so it can miss up to one scrub between two readings.

A batch whose connection drops after the collector took it is sent twice, with the same ids. OTLP allows that.
