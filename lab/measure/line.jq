# One run of `hopwire bench --json` in one line. It gives what settled a second, and then for cold and for hot:
# p50/p99 in ms, the share settled within 2 s, and attempts. `n` counts the hot that settled at all,
# and `told` is the share of hot that were settled or told `contended` within 2 s. Then come the
# link's round trip in ms, µs of CPU and messages a transaction, and what the check found wrong.
# "-" is never, or none. LATE means that the generator fell behind. With --awkward the line ends
# with the median and worst wait of each of the five, in the order of their names. `lane` is the share
# that used a lane. Each shape of --beside follows, with what settled a second and then as for hot.
def round_to($n): if . == null then "-" else . * $n | round / $n end;
def percent: if . == null then "-" else . * 1000 | floor / 10 end;
def class: "\(.p50_ms | round_to(1))/\(.p99_ms | round_to(1)) \(.within_2s | percent)%"
  + " x\(.attempts | round_to(100))";
def told: if .contended > 0 then " told \(.settled_or_contended_within_2s | percent)%" else "" end;
"\(.settled_per_s | round)/s"
+ (if .sustained_per_s then " sustained \(.sustained_per_s)" else "" end)
+ (if .cold.offered > 0 then " cold \(.cold | class)" else "" end)
+ (if .hot.offered > 0 then " hot \(.hot | class) n\(.hot.settled)\(.hot | told)" else "" end)
+ " rt\(.link_round_trip_ms.p50 | round_to(1)) \(.cpu_us_per_txn | round_to(1))us"
+ " \(.messages_per_txn | round_to(1))m w\(.wrong)"
+ (if .busiest_node_over_mean then " busiest x\(.busiest_node_over_mean | round_to(100))" else "" end)
+ (if .leased_share > 0 then " leased \(.leased_share | percent)%" else "" end)
+ (if .lane_share > 0 then " lane \(.lane_share | percent)%" else "" end)
+ ([.beside // {} | to_entries[]
  | " | \(.key) \(.value | "\(.settled_per_s | round)/s \(class)\(told)")"] | add // "")
+ ([.awkward // {} | .[] | " \(.p50_ms | round_to(1))/\(.worst_ms | round_to(1))"]
  | if . == [] then "" else " awkward" + add end)
+ ([.recoveries[]? | " struck \(.fault.node // "several"): \(.needing_within_2s | percent)%"
  + " p99.9 \(.needing_p999_ms | round_to(1))"] | add // "")
+ (if .generator.bottleneck then " LATE" else "" end)
