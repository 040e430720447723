# The parts of the largest firm stayed on three machines

**Partly fixed.** [The run at full size](../where-the-time-goes-at-full-size.md#why-trades-were-late) found it. A new cluster of 36 machines that began at 150,000 trades a second was late for 150 s.
Five of the largest firm's six parts stayed on the same three machines for over two minutes, and one machine came to lead all five.

## The causes

The run showed where the parts were. These causes are from the code, and the balancer's model shows the same result with them.

- A child was led where its parent was, so sharing the leads out took a change of leader for each part.
- A child tells no time while its store warms, so it did not look large for its first ten seconds.
- In an overload only a node that lagged in most rounds was relieved. Admission keeps the lag near its target, and three nodes take turns at it.
- Only six moves may be under way while requests are held back, and [moves that followed noise](balancer-follows-noise.md) took those places.
- Copies slowed to 24 MB a second whenever any node of the cluster lagged. That is half a minute for each copy, and a node's copies share it.

## The fix

[Spreading at once](../spreading-at-once.md) has the rules and their figures. What is left is that the cluster is still late until the first copies end, and that each copy is of all the whole's files.

The tests are `the_largest_firm_is_in_four_parts_with_three_leaders_within_twelve_rounds` and `the_largest_firm_is_soon_spread_and_then_the_balancer_all_but_rests` in the balancer's model,
`a_child_is_led_from_its_birth_by_the_node_that_the_map_prefers_unless_that_is_dead` in the simulator, and `a_snapshot_that_is_to_relieve_a_lag_goes_at_several_times_the_pace` in `consensus`.
