# An operator was told that a member's payment had not settled

**Status.** Fixed. A receipt's route takes `?caller=`, and its 404 says whose keys it looked among.

| Option | Taken | Why |
|---|---|---|
| `?caller=NAME`, with `&role=` if that is no member | Yes | Callers of different roles may have one name, and each has its own keys |
| Search every caller's keys | No | A receipt is found by a hash of its object, caller and key. There are 4,000 members, and several may have used one key |
| Only reword the 404 | No | Support staff would still have no way to see a member's refusal |

**How it showed.** An operator asked for the receipt of a member's payment, and read "no request with this key has settled". Support staff could have told the member to pay again.
The same words were wrong for a receipt that had expired, and the 404 now names that cause too.

**Privacy.** Operators and auditors can read every transaction in the feed already. A member who names another caller gets 403 before anything is read, so the answer is the same whether or not that caller or key exists.

**Test.** `members::operators_and_auditors_find_a_firms_receipt_by_its_name_and_a_rival_cannot`.

**Cost.** The route used to ignore its query, and now rejects an unknown parameter. A node of the earlier release still ignores `caller`, so upgrade every node before relying on it.
