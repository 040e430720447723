# The bugs, by harm

One entry for each bug: how it showed, its cause, its fix, its test and what the fix cost. See also [what the fixes cost together](../what-the-fixes-cost.md),
[the tests that changed with them](../tests-changed-with-the-fixes.md), [what is only suspected](../suspicions.md), and [the rebuild](../history/the-rebuild.md) that was set aside for them.

| Lost data | Status |
|---|---|
| [What a tester found in the mended restore and confirmation](faults-of-the-new-confirmation.md) | Five of six fixed |
| [History that only the archive has can rot unnoticed](dropped-history-rots-unnoticed.md) | Open |
| [A following backup fell behind with the number of controllers](follower-of-many-controllers-falls-behind.md) | Partly fixed |
| [The store of personal data was trusted untested](personal-store-is-trusted.md) | Fixed |
| [A restore trusted old disks once they had been started](started-disks-pass-for-new.md) | Fixed |
| [A restore took a damaged catalog for an absent one](restore-skips-a-damaged-catalog.md) | Fixed |
| [A member's probe was blind during a halt](probe-is-blind-during-a-halt.md) | Fixed |
| [A second start of a restore gave identifiers out again](second-start-reuses-identifiers.md) | Fixed if the evidence is true |
| [A controller served without its half after a confirmation](confirmation-waits-for-no-witness.md) | Fixed |
| [A prepared restore succeeded over a rotten segment](prepared-base-rots.md) | Fixed, but for damage since a file was last read |
| [An earlier release's backup leaves out scoped tokens](old-backup-leaves-out-scoped-tokens.md) | Open. The restore now says so |
| [One bad sector made a salvage fail](salvage-refuses-a-damaged-segment.md) | Fixed |
| [A leftover `--last-backup` kept nodes down, and a drill refused its own cut](evidence-that-stood-in-the-way.md) | Fixed |
| [`updateFirst` wiped the members of an optional record](update-first-wipes-a-record.md) | Fixed |
| [The true time confirmed old disks if the cluster's time was ahead](true-time-confirms-old-disks.md) | Fixed |
| [A replica that had forgotten entries vouched for its log](vouching-for-a-forgotten-log.md) | Fixed |
| [Two machines can hold one seat](two-machines-in-one-seat.md) | Fixed |
| [A node with an old catalog turned the true directory away for good](old-catalog-turns-the-directory-away.md) | Fixed |
| [Accepting a loss let a laggard overwrite the disks that still had the commits](accepted-loss-overwrites-real-disks.md) | Fixed |
| [An accepted loss wrote over the only copy of what it gave up](accepted-loss-destroys-the-only-copy.md) | Fixed |
| [An old disk beside an empty one lost commits in silence](old-disk-beside-an-empty-one.md) | Partly fixed |
| [Every disk of the directory forgot its last seconds unnoticed, and revoked tokens worked again](old-directory-goes-unnoticed.md) | Fixed: [reboots close the cluster](../reboots.md) |
| [Two forgetful disks of a directory of three lost commands and decisions unnoticed](two-of-three-directory-disks.md) | Fixed: [reboots close the cluster](../reboots.md) |
| [All three disks of a controller forgot its last commits, and other controllers kept their halves](three-disks-forget-a-half.md) | [Reboots close the cluster](../reboots.md). The last 2 s are a stated limit |
| [A cluster that is started again from the folders of its first start opens without a confirmation](first-start-is-not-confirmed.md) | Fixed for a restore. A founding and an unfinished upgrade are stated limits |
| [Only one node had to remember the directory's answer](one-node-remembered-the-answer.md) | Fixed |
| [Once the directory has lost its disks, a controller's old disks go unnoticed](old-controller-beside-a-lost-directory.md) | Closed by [the restore](../backups.md) |
| [A restore from disks of different ages lacks transactions below its cut](restore-from-disks-of-different-ages.md) | Fixed, with a limit |
| [The operator's two flags could leave transactions half done](override-leaves-transactions-half-done.md) | Closed by [the restore](../backups.md), and by [`--gone`](../granted-terms.md) |
| [After an accepted loss, the directory decided a doubt a second time](doubt-decided-twice.md) | Fixed |
| [Restoring a controller's backup aborted payments that were in it](restore-aborts-a-sealed-vote.md) | Closed by [the restore](../backups.md) |
| [A vote that was lost counted as No, and undid what an intact controller had acknowledged](lost-vote-counts-as-no.md) | Closed by [the restore](../backups.md) |
| [When the override takes time back, an intact controller aborts what it acknowledged](excused-controller-aborts-what-it-acknowledged.md) | Closed by [the restore](../backups.md) |
| [After a restore, participants settled a doubt without the directory, which had decided otherwise](restored-doubt-counts-as-unanimous.md) | Fixed |
| [For up to 10 s after an accepted loss, a controller took its new votes for ones that it might have lost](span-of-a-loss-stays-open.md) | Fixed |
| [Damage at the end of a log passed for a torn write](damage-at-the-end-of-a-log.md) | Fixed |
| [Entries that were known to be committed were given up](known-commits-given-up.md) | Fixed |
| [A write whose sync had failed was acknowledged after a restart](write-whose-sync-failed.md) | Fixed |
| [A restart inside the process trusted a log with a hole](restart-inside-the-process-trusts-a-hole.md) | Fixed |
| [The last copy of a commit was overwritten, or taken for something else, when its disk came back](returning-disk-overwritten.md) | Fixed |
| [A torn write brought an old batch of the log back](torn-write-revives-a-batch.md) | Fixed |
| [The folders above the log were not synced](folders-above-the-log.md) | Fixed |
| [One bad sector cost all of a log that had been written afresh](rewritten-log-is-one-batch.md) | Fixed |
| [A node took another node's files for its own](another-nodes-files.md) | Fixed |
| [A start cut off the only sound copy of history](start-cuts-off-history.md) | Fixed |
| [Putting a deleted history back destroyed it on a half-full disk](deleted-history-needs-room-for-two.md) | Fixed |
| [A catalog that was copied to an empty disk was deleted](copied-catalog-is-deleted.md) | Fixed |
| [Deleted stamps and folders were not written again](deleted-stamps-and-folders.md) | Fixed |
| [The scrubber read the cache, and not the disk](scrubber-reads-the-cache.md) | Fixed |
| [Every start began the scrub again](scrub-begins-again.md) | Fixed |
| [Two damaged copies were joined wrongly, or not at all](blend-of-damaged-copies.md) | Fixed |
| [A repair took frames that did not belong there](repair-takes-a-false-frame.md) | Fixed |
| [An unreadable sector of history cost what followed it, or stopped the node](unreadable-sectors-of-history.md) | Fixed |
| [History that nobody had kept other history from being repaired](lost-history-blocks-other-repairs.md) | Fixed |
| [A late command undid a later one](late-command-undoes-a-later-one.md) | Fixed |
| [A disk whose loss had been accepted could stop a sound replica, or fill its gap](lost-disk-fills-a-gap.md) | Fixed |
| [Work ran five seconds ahead of what the directory would remember](work-ahead-of-the-directorys-log.md) | Partly fixed |
| [Two old directory disks went on before the other nodes could tell them better](directory-goes-on-before-it-is-told.md) | Fixed |
| [A failed sync of the stamps or the data directory was tried again](failed-sync-of-the-stamps.md) | Fixed |
| [A `replace` that was held up undoes a later one](late-replace-takes-a-filled-seat.md) | Fixed |
| [An old disk passed for current by restarting before the directory had answered](old-disk-restarts-into-a-current-one.md) | Closed by [granted terms](../granted-terms.md) |
| [A log that had lost its end was excused by an old disk of the directory](torn-log-excused-by-an-old-disk.md) | Fixed, with a limit |
| [A field of the program's own class `Timer` lost its changes](own-timer-is-not-stored.md) | Fixed |
| [A backup went on into zeros](backup-goes-on-into-zeros.md) | Partly fixed |
| [The backup of a cluster that FORMAT 16 had restored is called damaged, and its digest unsound](eras-of-format-16.md) | Fixed |
| [History was dropped for an archive that no longer had it](history-dropped-for-a-lost-archive.md) | Fixed |
| [Two old disks of five started a second cluster](two-old-disks-start-a-second-cluster.md) | Fixed, with limits |
| [A node served a copy of its cluster](node-serves-a-copy.md) | Fixed, with limits |
| [A restore says *proven whole* on the operator's word, or of folders that the nodes have left](proven-on-a-word.md) | Partly fixed |
| [A prepared restore did not miss a lost segment](prepared-base-lacks-a-segment.md) | Fixed |
| [A renamed data directory lacked later commits](renamed-folder-loses-commits.md) | Fixed: [reboots close the cluster](../reboots.md) |
| [A routine `prepare` undid `prepare --afresh`](routine-prepare-undoes-afresh.md) | Fixed |
| [A program that started twice lost an acknowledged add](second-start-loses-an-add.md) | Fixed |
| [A server that ignored conditions let two backups destroy one](bucket-ignores-conditions.md) | Fixed |
| [A slow bucket left a backup far behind, with no warning](slow-bucket-leaves-a-backup-behind.md) | Partly fixed |
| [A split hid from a backup that its cluster had gone back in time](split-hides-a-rewind-from-a-backup.md) | Fixed |
| [A false history overwrote a paused node's landmark](false-history-overwrites-a-landmark.md) | Fixed |
| [A copy from during a move lent its catalog to an emptied node](copy-from-during-a-move-lends.md) | Fixed |
| [A backup joined two pasts where no landmark showed the rewind](rewinds-that-no-landmark-shows.md) | Fixed |
| [A backup stopped at the re-reading of an old transaction](backup-stops-at-an-old-transaction.md) | Fixed |
| [A following backup fell ever further behind a busy controller](../readers-tried-from-outside.md#how-far-a-backup-is-behind) | Fixed |
| [Splits in a row froze a following backup's cut](splits-in-a-row-freeze-a-follower.md) | Fixed |
| [Late news of a split ended a backup](late-news-of-a-split-ends-a-backup.md) | Fixed |
| [A restore, an export and an audit trust folders that may have changed, or may not last](tools-trust-their-folders.md) | Fixed |
| [Two backups wrote one folder](two-backups-in-one-folder.md) | Fixed |
| [A restore joins a backup to the disks of another past](two-pasts-are-spliced.md) | Fixed |

| Wrong answers | Status |
|---|---|
| [One node's outdated setting shortened the retention](one-node-shortens-the-retention.md) | Fixed |
| [A late send commits after its resend was rejected](late-send-commits-after-its-rejection.md) | Open |
| [A library's call pays again once its key has expired](library-pays-again-after-the-retention.md) | Open |
| [A table that was sent again after a deployment was rejected](table-is-rejected-after-a-deployment.md) | Fixed, with a limit |
| [The Java client skipped an event, hung, and crawled](java-client-skips-and-hangs.md) | Fixed |
| [An erasure that happened was called aborted](erasure-is-called-aborted.md) | Fixed |
| [Clients changed a personal integer, and sent null as a name](clients-change-what-they-are-given.md) | Fixed |
| [AssemblyScript gave wrong texts, ran a literal's initializers, and copied numbers wrongly](assemblyscript-texts-literals-and-typed-arrays.md) | Fixed, except for the cases of rare letters |
| [A file paid twice when another operator sent it again](file-pays-twice-under-another-name.md) | Fixed for a whole file that an operator sends |
| [Files of payments were misread](files-of-payments-are-misread.md) | Fixed |
| [A `Hopwire-Seen` from the future let a late command undo a later one](seen-from-the-future.md) | Fixed |
| [Closures shared a loop's variables, and paid the wrong payee](closures-share-a-loops-variables.md) | Fixed in the third engine |
| [The JavaScript engine differed from Node.js in defaults, long strings, generators, sorting and more](engine-differs-from-node.md) | Fixed in the third engine |
| [The bundler moved functions that were declared in blocks, and hid early uses of constants](bundler-moves-declarations.md) | Fixed |
| [A built-in function that is given a missing global traps for another argument's error](trap-for-another-argument.md) | Partly fixed |
| [A feed for a name that no member can have was called running](feed-for-no-member.md) | Fixed |
| [A bucket had two folders for one stretch of history after a change of `every`](lake-overlaps-after-a-change-of-period.md) | Fixed |
| [A call whose answer omits thousands of members ends as unknown](sparse-answer-ends-unknown.md) | Open |
| [A call whose key had been used was given the first call's answer](call-key-used-twice.md) | Fixed |
| [A call that had been answered was made again, and ended as unknown](answered-call-ends-unknown.md) | Fixed |
| [`hopwire feed` exited with 0 when it was stopped early](stopped-feed-command-passes-for-whole.md) | Fixed |
| [A receiver that was being filled again got the newest event first, and dropped all the rest](old-cursor-delivers-after-a-seek.md) | Fixed |
| [After a restore, a webhook or a bucket lacked trades or kept dropped ones](feeds-guess-after-a-restore.md) | Fixed |
| [A conserved rule was lost after a rollback past its kind](rule-is-lost-after-a-rollback.md) | Fixed |
| [A job's condition missed a renamed field, and the run was called done](job-misses-a-renamed-field.md) | Fixed |
| [The objects of a job's step shared one date](job-shares-its-arguments.md) | Fixed |
| [A run treated objects by two versions unasked](job-runs-two-versions.md) | Fixed for programs that are built again |
| [Schedules dropped or repeated a run when clocks changed, and had old zones' rules](schedules-and-changing-clocks.md) | Fixed, but for one kind of change of rules |
| [Two recipes failed for members, and for late runs](recipes-that-misled.md) | Fixed |
| [The audit's sums counted dollars as euros](audit-mixes-two-currencies.md) | Fixed |
| [A statement showed an overdraft that never was](statement-opens-below-zero.md) | Open where plain adds lie on both sides of a posting |
| [A replay took arguments that were not kept for nulls](replay-invents-null-arguments.md) | Fixed |
| [After a restore, a webhook or a bucket lacked trades or kept dropped ones](feeds-guess-after-a-restore.md) | Partly fixed |
| [Restoring a controller's backup delivered its letters a second time](restore-delivers-letters-again.md) | Closed by [the restore](../backups.md) |
| [Reads were stale when several clocks were wrong](stale-reads-by-clocks.md) | Fixed |
| [A witness that had been replaced dated a read](replaced-witness-dates-a-read.md) | Fixed |
| [A replaced directory machine was let back in, and dated a read](replaced-witness-is-let-back-in.md) | Fixed |
| [After a loss was accepted in the directory, cluster time could go back](time-goes-back-with-an-accepted-loss.md) | Closed by [the restore](../backups.md) |
| [A replaced program ran, and undid the work of its successor](replaced-program-runs.md) | Fixed |
| [After a loss was accepted in the directory, a replaced program ran again and objects were misread](accepted-loss-of-a-deployment.md) | Fixed |
| [Deploying lost versions again let a replaced one deliver timers](lost-version-runs-when-given-back.md) | Fixed |
| [A new directory gave its own seats to dead machines](salvage-seats-dead-machines.md) | Fixed |
| [The guide had the operator delete the only copies of the catalog](guide-deletes-the-last-catalogs.md) | Fixed |
| [A copy of the catalog that came late revived a revoked token](late-copy-revives-a-token.md) | Fixed |
| [The audit called a sound record unsound, once the directory had lost a module](audit-without-a-lost-module.md) | Fixed |
| [A send that arrived late paid twice](late-send-pays-twice.md) | Fixed |
| [A new client that stood still with its clock could pay twice](first-send-has-no-date.md) | Fixed, with a limit |
| [Wrong wall clocks fired timers](wall-clocks-fire-timers.md) | Fixed |
| [A cluster served with its time far behind](open-with-its-time-behind.md) | Fixed, from when any clock can tell |
| [`open` took a clock that was behind for one that agreed](open-believes-a-clock-that-is-behind.md) | Partly fixed |
| [A client takes any 200 for a commit](clients-believe-any-200.md) | Fixed |
| [The command says that nothing was applied when it was](command-forgets-a-doubt.md) | Fixed |
| [A command exits with 0 when its output is lost](lost-output.md) | Fixed |
| [A command that only reads said that it may have been applied](reading-command-exits-in-doubt.md) | Fixed |
| [Two sends of one key were both told that they ran](two-sends-both-ran.md) | Fixed |
| [A good token is called unknown](good-token-called-unknown.md) | Fixed |
| [Summaries that could be read again made the feed wrong](old-summaries-come-back.md) | Fixed |
| [Summaries that were each sound, but did not join, made the feed skip commits](summaries-that-do-not-join.md) | Fixed |
| [The feed shows arguments that nobody sent](feed-invents-arguments.md) | Fixed |
| [A feed that read ahead was told to skip to a restore's cut](../readers-tried-from-outside.md#a-feed-that-reads-ahead-across-a-restore) | Fixed |
| [The feed is caught up after a future identifier](feed-after-the-future.md) | Fixed |
| [An export that omits the latest transactions passes the audit](export-omits-the-latest.md) | Fixed |
| [An audit's work folder misremembers a digest](work-folder-and-digests.md) | Fixed |
| [The documented query shows money twice](documented-query.md) | Fixed |
| [An owner is shown, and not heeded](owner-by-default.md) | Fixed |
| [Arithmetic on constants still wrapped](constants-wrap.md) | Fixed |
| [Integers wrapped without a word](i32-wraps.md) | Fixed |
| [`assert` passed what `if` refuses](assert-passes.md) | Fixed |
| [A getter in an update ran twice](getter-runs-twice.md) | Fixed |
| [Statements after a switch or a loop were left out](statements-left-out.md) | Fixed |
| [A check for null was left out, and a payment to nobody committed](null-check-left-out.md) | Fixed |
| [A subclass's fields were set before `super()`](fields-set-before-super.md) | Fixed |
| [`Ref.saveAll()` committed a value that the program had since changed back](save-all-keeps-an-undone-change.md) | Fixed |
| [A name in a program meant another variable](name-means-another-variable.md) | Fixed |
| [`++` at the start of a line stepped the line before](step-joins-the-line-before.md) | Fixed |
| [A cast to `bool` was saved as false, and a cast of a fraction saturated](casts-in-programs.md) | Fixed |
| [Ordinary classes ran the wrong method, or with the wrong value](wrong-method-or-default.md) | Fixed |
| [An assignment to the left of `&&` or `\|\|` was dropped](assignment-in-a-condition-dropped.md) | Fixed |
| [A stored object ran a subclass's override](stored-object-of-another-class.md) | Fixed |
| [`parseFloat` missed the nearest number, and `sort()` misordered strings among nulls](parse-float-and-null-sort.md) | Fixed |
| [An arrow function's default was zero](default-of-a-typed-function.md) | Fixed |
| [An object that was being made used a field that was not yet set, and money vanished](field-seen-before-it-is-set.md) | Fixed |
| [A hole in an array was an object at address zero, and money vanished](holes-in-arrays.md) | Fixed |
| [`throw` did not run its operand, so a refusal lost its code](throw-drops-its-operand.md) | Fixed |
| [A function that an expression gave was called with the wrong arguments](call-of-a-computed-function.md) | Fixed |
| [`instanceof` was false of an instance](instanceof-is-false.md) | Fixed |
| [An enum wrapped past the largest `i32`](enum-wraps.md) | Fixed |
| [An unset field or a missing argument was null, where TypeScript has `undefined`](null-for-undefined.md) | Fixed |
| [A check for null trapped a sound program](narrowing-traps-a-sound-program.md) | Fixed |
| [A static field or `super` reached the wrong class](static-or-super-of-the-wrong-class.md) | Fixed |
| [A `var` or a nested function in a loop did not build](var-in-a-loop.md) | Fixed |
| [`assert` skipped its message, and a clamped array trapped](assert-message-and-clamped-array.md) | Fixed |
| [An `assert` that holds traps in its message](assert-message-traps.md) | Fixed |
| [Imported packages kept the compiler's traps](packages-uncorrected.md) | Fixed |
| [Swapping tallies in Rust moved no value](rust-swap-of-tallies.md) | Fixed |
| [Dates in programs were wrong](dates-in-programs.md) | Fixed |
| [`replaceAll` cut its result short](replace-all-cuts-text.md) | Fixed |
| [An array that grew again had its removed elements back](array-shows-removed-values.md) | Fixed |
| [A program ran out of memory at half its limit](out-of-memory-at-half.md) | Fixed |
| [The compiler's library differed from Node.js](library-differs-from-node.md) | Fixed |
| [A Rust program was built from a stale dependency](stale-rust-dependency.md) | Fixed |
| [After a fork, Python's `AsyncClient` said `Committed` of payments that were refused](answer-to-another-request.md) | Fixed |
| [A key in quotes was another key, and the payment was made twice](quoted-key-pays-twice.md) | Fixed |
| [`{"amount":1,"amount":900}` paid 900](member-named-twice.md) | Fixed |
| [`const RATE = 25 / 10000` was 0, and `note?: string` was required](constant-loses-its-fraction.md) | Fixed |
| [`hopwire test` passed over tests in subfolders, and reported success](tests-in-subfolders.md) | Fixed |
| [Two clients went by a status or a code, and not by the outcome](clients-misread-outcomes.md) | Fixed |
| [A client that had been idle dated its doubt too late](idle-client-dates-doubt-late.md) | Fixed |
| [One witness whose clock jumped took the cluster's time with it](one-witness-jumps-for-all.md) | Fixed |
| [`typeof`, line ends, a top-level `var`, a default export and a local `send` meant something else](six-constructs-meant-something-else.md) | Fixed |
| [An index beyond a string's end gave "" or -1](index-beyond-a-string.md) | Fixed |
| [Constants in a cycle of imports stopped building](constants-in-a-cycle.md) | Fixed, with a limit |
| [In a cycle of imports, an arrow function cannot use a global of a file that has yet to run](arrow-function-in-a-cycle.md) | Fixed |
| [`==`, `instanceof` and `typeof` differ from TypeScript in a few corners](equality-and-instances-differ.md) | Fixed |
| [Two versions of a package were built as one](two-versions-of-a-package.md) | Fixed |
| [A package took a missing global for bad input](package-swallows-a-missing-global.md) | Fixed |
| [Bundling changed the names of classes, and what other code meant](bundler-changes-what-code-means.md) | Fixed, with a limit |
| [A TypeScript program parsed impossible dates](impossible-date-is-parsed.md) | Fixed |
| [`export *` beat a file's own export](export-star-beats-own-export.md) | Fixed |
| [An `import` after a statement ran after it](import-is-not-run-first.md) | Fixed |
| [A file that is imported only for a type is run](import-of-a-type-runs-its-file.md) | Fixed |
| [An `@object`'s method ran before its file had](object-is-used-before-its-file-runs.md) | Fixed |
| [The SDK's buffer overflowed into the heap](runtime-buffer-overflows.md) | Fixed |
| [Dropping imports of types broke sound builds](dropped-imports-broke-builds.md) | Fixed |
| [An enum's computed member was worked out too early](enum-is-worked-out-too-early.md) | Fixed |
| [A constant was 0 when it was read before it was set](global-is-zero-before-it-is-set.md) | Fixed |
| [`findIndex` stopped early if its callback shrank the array](find-index-stops-early.md) | Fixed |
| [Some sound programs did not build](sound-programs-did-not-build.md) | Fixed |
| [Names in enums, namespaces and inherited defaults were taken from the wrong scope](names-from-the-wrong-scope.md) | Fixed |
| [An unsigned balance could still become huge](unsigned-becomes-huge.md) | Fixed |
| [`hopwire leap` went up to an hour past its limit](leap-goes-past-its-limit.md) | Fixed |
| [Raising the retention let a resend pay twice](raised-retention-pays-twice.md) | Fixed |
| [A paused node rejected good sends](paused-node-rejects-a-send.md) | Fixed |
| [A voided move let replaced directory machines back in](voided-move-lets-machines-back-in.md) | Fixed |
| [A second accepted loss let replaced directory machines back in](second-loss-drops-voided-moves.md) | Fixed |
| [Three directory machines that had been given up were let back in, and reads were stale](old-directory-machines-come-back.md) | Closed by [the restore](../backups.md) |
| [A node that had missed the new directory stayed with the old one, and read stale](node-stays-with-the-old-directory.md) | Closed by [the restore](../backups.md) |
| [A replaced witness was still heard by three side ways](replaced-witness-is-heard-by-side-ways.md) | Fixed |
| [`dues[at]! += 5` changed nothing](change-through-a-bang-is-dropped.md) | Fixed |
| [An old directory served as soon as the nodes that knew better had been silent for 3 s](founding-disks-found-it-again.md) | Fixed |
| [`--gone` did nothing on a node outside the directory](gone-ignored-off-the-directory.md) | Fixed |
| [A resend that was held up was rejected, though its first send had committed](held-resend-is-rejected.md) | Fixed |
| [The alerts missed a dead backup and a closed cluster](alerts-miss-two-outages.md) | Fixed |
| [After a restore with another window of dated ids, an honest record fails its audit](another-window-fails-the-audit.md) | Fixed |
| [In a cycle of imports, a constant was read before its file had run](constant-read-before-its-file-runs.md) | Fixed |
| [A cursor skipped objects after its index changed](cursor-outlives-its-order.md) | Fixed |
| [A dropped index was called an expired cut](dropped-index-is-called-expired.md) | Fixed |
| [Sends and deliveries committed after `halt` had answered](halt-lets-deliveries-commit.md) | Fixed |
| [The TypeScript client sent an invalid date as null](invalid-date-is-sent-as-null.md) | Fixed |
| [Keys expired while nobody could resend](keys-expire-while-closed.md) | Fixed |
| [Keys expired while their receipts were in an archive that was down](keys-expire-while-the-archive-is-down.md) | Fixed |
| [Modules that had been deployed stopped running after an upgrade](old-modules-stop-running.md) | Fixed |
| [A changed default gave waiting letters another meaning](changed-default-rewrites-letters.md) | Fixed |
| [After a rename was undone, exports kept the abandoned name](undone-rename-shows-the-wrong-name.md) | Fixed |
| [A TypeScript client with one URL never left a dead connection](typescript-never-redials.md) | Fixed |
| [After a rollback, a day's export lacks later fields](days-export-lacks-a-later-field.md) | Partly fixed |
| [A restore replayed the directory's log from the wrong protocol](restore-forgets-the-founding-protocol.md) | Fixed |
| [Parts of a send were ignored or misread](parts-of-a-send-are-misread.md) | Fixed |
| [New names, certificates and authorities were not taken up](certificates-are-not-taken-up.md) | Fixed |
| [A certificate that was written while its node was stopped was ignored](certificate-written-while-stopped.md) | Fixed |
| [A restart showed a certificate that had not begun](staged-certificate-is-shown-early.md) | Fixed |
| [A wildcard in `shared_hosts` made every certificate overdue](wildcard-in-shared-hosts.md) | Fixed |
| [An old disk can pin a peer's former address](old-disk-pins-a-former-address.md) | Fixed |
| [A client takes its own upload for a node's silence](upload-is-taken-for-silence.md) | Fixed |
| [The Python client took a slow link for a silent node](python-takes-a-slow-link-for-silence.md) | Fixed on Linux |
| [A large event never reached a Rust client over a slow link](large-event-over-a-slow-link.md) | Partly fixed |
| [A hundred watches stopped a Rust client behind a proxy](watches-fill-a-proxys-connection.md) | Fixed |
| [SIGHUP stopped a node for good](sighup-stops-a-node.md) | Fixed |
| [An operator's authority could expire unnoticed, or found a cluster that never ran](own-authority-is-not-checked.md) | Fixed |
| [A counter fell, a metric lacked the commit, and traces were dropped too soon](metrics-mislead-their-readers.md) | Fixed |
| [Streams that were not being read stopped a Rust client](unread-watches-stop-a-client.md) | Fixed |
| [The command asked only one node, if that one had just been cut off](command-never-leaves-a-cut-off-node.md) | Fixed |
| [One lost controller held up a Python client's sends to the others](lost-controller-stalls-a-python-client.md) | Fixed |
| [A client that sent nothing did not follow the nodes](idle-client-never-asks-for-nodes.md) | Fixed |
| [A span of a member's history lacked its own entries](history-with-to-hides-own-entries.md) | Fixed |
| [A stream missed what was sent before it was first read](watch-begins-late.md) | Fixed |
| [A time that had passed was refused as future](past-time-called-future.md) | Fixed |
| [The generated Python client made up the value of a renamed field](python-invents-a-renamed-field.md) | Fixed |
| [A read showed a new field's default otherwise than the program saw it](read-shows-a-raw-default.md) | Fixed |
| [The resend that a restore asks for paid twice](resend-above-the-cut.md) | Fixed |
| [After a rollback, the resend of a committed send was told `rejected`](resend-rejected-after-a-rollback.md) | Fixed |
| [A second backup was called another past](second-backup-is-called-another-past.md) | Fixed |
| [The clients hid why a stream had ended](stream-hides-why-it-ended.md) | Fixed |
| [Two keys with quotes shared a receipt](two-keys-become-one.md) | Fixed |
| [A send with no date paid twice, if a dated send of its key had committed](undated-send-beside-a-dated-one.md) | Fixed |
| [A node that woke from a pause dropped the dates of sends, and paid them twice](woken-node-drops-dates.md) | Fixed |
| [An audit's work folder vouches for a transaction that is lost](work-folder-hides-a-loss.md) | Fixed |
| [A file that was sent again after the retention paid twice](file-sent-again-pays-twice.md) | Fixed |
| [An operator was told that a member's payment had not settled](members-receipt-is-called-unsettled.md) | Fixed |
| [Clients generated from the OpenAPI document lost answers, and could not date a send](generated-clients-lose-answers.md) | Fixed |
| [The audit's sum did not name the letter that made money](audit-lumps-letters.md) | Fixed |
| [A late copy of a split split again](late-split-splits-again.md) | Fixed |
| [A time with over nine digits after the second was rounded](over-precise-time-is-rounded.md) | Fixed |

| Security holes | Status |
|---|---|
| [A halt was missing from the log of changes](halt-is-missing-from-the-log.md) | Fixed |
| [A retired field was copied to another firm's object](retired-field-is-copied.md) | Fixed |
| [A collection's items skipped two of a field's checks](items-skip-the-hosts-checks.md) | Fixed |
| [The operator's token went to a revoked founder](token-goes-to-a-revoked-founder.md) | Fixed |
| [A stolen signer can pose to clients after its revocation](revoked-signer-still-signs.md) | Open |
| [A restore from a backup revived a token that was revoked after it](restore-misses-a-late-revocation.md) | Fixed |
| [Disks that were replaced by empty ones restored as whole](replaced-disks-are-called-whole.md) | Fixed |
| [A restore that lost nothing abandoned identifiers](planned-restore-abandons-identifiers.md) | Fixed |
| [One controller's last transaction vouched for another's older snapshot](one-range-vouches-for-another.md) | Fixed |
| [A node with an old or empty disk heard a revoked machine](revoked-machine-is-heard-again.md) | Partly fixed |
| [A stranger exhausts a node's memory](stranger-exhausts-memory.md) | Fixed |
| [A stranger unseats leaders by asking `/readyz`](stranger-unseats-leaders.md) | Fixed |
| [The README's program let a member steal](readme-program-steals.md) | Fixed |
| [After a loss was accepted in the directory, a revoked token went on working](revocations-unheeded-after-an-accepted-loss.md) | Fixed |
| [One member's flood gets light callers refused](flood-refuses-light-callers.md) | Partly fixed |
| [Cancelling a request escapes every quota](cancelling-escapes-quotas.md) | Fixed |
| [A read is not charged for what it loads](reads-are-not-charged.md) | Fixed |
| [Unread pages of the feed escape the memory quota](unread-feed-pages.md) | Fixed |
| [A page of history outlasts its timeout](page-outlasts-its-timeout.md) | Fixed |
| [Two reads a second fill the log with floors](reads-fill-the-log.md) | Fixed |
| [Deploying a module that is slow to check stalls the cluster](deployment-stalls-the-directory.md) | Fixed |
| [After a migration, a letter cannot replace itself](adopted-letter-finds-no-room.md) | Fixed |
| [Waiting programs are not bounded in bytes](waiting-programs.md) | Fixed |
| [A body escapes the limits on its shape](json-in-a-string.md) | Fixed |
| [One member can fill the disks](member-fills-the-disks.md) | Partly fixed |
| [A travelling program has no deadline](abandoned-runs.md) | Fixed |
| [Letters outlive their quota and token](letters-outlive-quotas.md) | Fixed |
| [A firm can block its own freeze](firm-blocks-its-freeze.md) | Fixed |
| [The founding token cannot always be revoked](founding-token.md) | Fixed, with a limit |
| [Other users of a machine could read a node's data](readable-data-directory.md) | Fixed |
| [A firm learns the room in a rival's escrow](escrow-room.md) | Partly fixed |
| [A member's text could steer an operator's terminal](../readers-tried-from-outside.md#text-at-a-terminal) | Fixed |
| [One auditor shuts others out of the feed](auditor-shuts-out-the-feed.md) | Fixed |
| [A read at a future cut delays others' reads](future-cut-delays-reads.md) | Fixed |
| [One firm's full share of letters blocks another's](full-share-blocks-a-line.md) | Partly fixed |
| [Light letters earn places for a burst of heavy ones](light-letters-earn-a-heavy-burst.md) | Open |
| [One firm's slow letters stop another's](slow-letters-stop-others.md) | Fixed |
| [Callers with one name share a rank](callers-share-a-rank.md) | Fixed |
| [One firm's heavy transactions get another's shed](heavy-transactions-in-a-lane.md) | Partly fixed |
| [An export can attack its auditor](export-attacks-its-auditor.md) | Partly fixed |
| [Two firms, or one with short timeouts, take all of a gateway's places](gateway-places-run-out.md) | Fixed |
| [Silent strangers delay a node's connections to its peers](strangers-delay-connections.md) | Fixed |
| [A firm without room for letters felled every batch](firm-without-room-fells-batches.md) | Fixed |
| [A deployment gives a history to another firm](owner-moves-to-another-field.md) | Fixed |
| [The list of tokens hid a valid operator's token](token-list-hides-a-founding-token.md) | Fixed |
| [An archive's outage shows when a rival's object changed](archive-outage-shows-a-rivals-object.md) | Partly fixed |
| [Bounded adds stopped every node](host-work-without-fuel.md) | Fixed |
| [A message's name of 500 KB was counted nowhere](long-message-names.md) | Fixed |
| [One firm's old reads take every place at the archive](old-reads-take-the-archive.md) | Fixed |
| [The refusal `overflow` told a rival's balance](overflow-tells-a-private-tally.md) | Partly fixed |
| [A query read past its cut](query-reads-past-its-cut.md) | Fixed |
| [A restore from a backup alone dropped TLS](restore-from-a-backup-drops-tls.md) | Fixed |
| [A restore revives a founding token that had been replaced](restore-revives-a-founding-token.md) | Fixed |
| [A proxy's cache gave one firm's object to a rival](cache-serves-a-rivals-object.md) | Fixed |

| Stalls | Status |
|---|---|
| [A following backup never read the new authority](client-keeps-the-old-authority.md) | Fixed |
| [Many deployed modules kept every new machine out](modules-keep-machines-out.md) | Fixed |
| [A deployment under load turns ordinary trades away](deployment-turns-cold-trades-away.md) | Open |
| [A large cluster takes 13 s to restart, where 6 to 8 are promised](restart-of-many-objects-is-slow.md) | Open |
| [A pause in an overload takes a node past its limit on memory](overload-outgrows-the-memory-limit.md) | Open |
| [The Python client starved beside a lost controller, and raised errors of no outcome](python-client-starves-and-raises.md) | Fixed, except for many different lost objects |
| [A few transactions over many controllers stopped the whole cluster](wide-transactions-stop-the-cluster.md) | Fixed |
| [Pages of history that were read at once never finished](concurrent-pages-never-finish.md) | Fixed |
| [A large controller could not be repaired, or read at an old cut](large-tables-of-contents.md) | Fixed |
| [Letters between two full controllers never arrived](letters-between-full-controllers.md) | Fixed, with a limit |
| [A split into k parts took k times the memory, and then k times the disk](splits-multiply-memory-and-disk.md) | Fixed |
| [A silent store of personal data stopped the nodes](silent-personal-store-stops-the-nodes.md) | Fixed |
| [A feed stopped for as long as a dead connection stayed open](feed-keeps-a-dead-connection.md) | Fixed |
| [With the rights that the manual named, a feed to S3 never uploaded](export-needs-the-right-to-list.md) | Fixed |
| [A feed to S3 stopped at its own folder after a seek](lake-stops-after-a-seek.md) | Fixed |
| [One member's long items got a rival's refused](long-items-fill-a-page.md) | Fixed |
| [A handler that refused with `job_stale` was tried for ever](job-stale-is-tried-for-ever.md) | Fixed |
| [A run's steps never became short enough to end](job-never-ends-on-long-links.md) | Fixed |
| [With homed placement, the reboot of one region closes the whole cluster](homed-region-closes-the-cluster.md) | Open. That an operator is needed is a stated limit |
| [Three bounds that the last release met](bounds-that-the-release-met.md) | Open. Each was given up for another gain |
| [A rolling restart takes an index away](rolling-restart-takes-an-index-away.md) | Open |
| [A lost controller locked objects on healthy ones](lost-controller-locks-objects.md) | Fixed |
| [Behind one doubt, memory and disks filled and accounts stopped](adds-behind-a-doubt.md) | Fixed |
| [A broken link was not gone round](broken-link.md) | Fixed |
| [A lane was reached only directly](lane-reached-only-directly.md) | Fixed |
| [A node without the time kept the lead](leader-without-the-time.md) | Fixed |
| [One half-connected follower blocked its region](half-connected-follower.md) | Fixed |
| [A rolling restart stalled everything](rolling-restart.md) | Fixed |
| [One fast witness stopped the cluster](one-fast-witness.md) | Fixed |
| [After a power cut, sound disks were refused because a witness had been giving way](sound-disks-refused-beside-a-dead-witness.md) | Fixed |
| [Two survivors split the vote again and again](split-votes.md) | Fixed |
| [A follower was sent one snapshot for ever](snapshot-sent-for-ever.md) | Fixed |
| [With seals, hot objects failed on the longest links](seals-on-long-links.md) | Fixed |
| [An outcome was dropped as the lead moved](outcome-crowded-out.md) | Fixed |
| [A replica that waited for a snapshot left its own log unapplied](laggard-leaves-its-log-unapplied.md) | Fixed |
| [A power cut could spoil the only note of the log's end](torn-note.md) | Fixed |
| [On links of 100 ms, hot objects were contended and letters fall behind](hot-objects-on-long-links.md) | Partly fixed |
| [On links of 100 ms, a flapping link did not stay avoided](long-link-is-not-kept-avoided.md) | Partly fixed |
| [On long links, cutting off one leader stalls every controller](cut-off-leader-stalls-every-controller.md) | Open |
| [After a cut had healed, one paused follower got sends refused for 2 s](third-replica-bears-its-groups-link.md) | Fixed |
| [A short loss of the directory's majority stops every request](short-loss-of-the-directory.md) | Open |
| [One dead follower made its controller unreachable for its region](dead-follower-on-long-links.md) | Fixed |
| [The least wait for votes left no time for syncs](least-wait-for-votes-omits-syncs.md) | Fixed |
| [A member's add to another's tally starved if it called `now()`](dated-add-starves.md) | Fixed |
| [The demo stalls without a controller](demo-stalls.md) | Fixed |
| [A lane that ended kept its reservations](ended-lane-keeps-reservations.md) | Fixed |
| [Waiting letters hang a healthy controller](waiting-letters-hang-a-leader.md) | Fixed |
| [A lost controller delays letters that do not need it](lost-controller-delays-letters.md) | Fixed |
| [Each election resets a slow letter's time](elections-reset-a-slow-letter.md) | Partly fixed |
| [A lost controller stalls a lane whose objects are named by the time](lane-enlists-a-lost-controller.md) | Fixed |
| [A refusal after naming an object by the time never settles](refusal-after-naming-by-the-time.md) | Fixed |
| [A slow transaction that follows a moving pointer starves](slow-scout.md) | Partly fixed |
| [Prefetching an object in doubt stops a transaction](prefetch-in-doubt.md) | Fixed |
| [A transaction that only reads a hot pointer starves](reader-of-a-hot-pointer.md) | Fixed |
| [A transaction loses its turn while its scout is away](scout-loses-its-turn.md) | Fixed |
| [A query that finds other controllers at its cut starves](query-at-its-cut.md) | Fixed |
| [A node that reaches a leader's followers, but not the leader](half-connected-leader.md) | Fixed |
| [A lane took a deaf leader for contention](lane-waits-for-a-deaf-leader.md) | Fixed |
| [A program was lost on one idle broken link after another](programs-lost-on-idle-links.md) | Fixed |
| [Two one-way cuts left no bearer](ring-of-one-way-links.md) | Fixed |
| [Time stops for a lease if a seat moves just after two keepers are lost](seat-moves-just-after-a-loss.md) | Fixed |
| [The simulator's judge looked between two moves of the directory](judge-looks-between-two-moves.md) | The test was wrong |
| [A gateway did not get past lanes' hosts that had no leader](search-for-a-lane.md) | Fixed |
| [A second slow leader could not resign](second-slow-leader.md) | Fixed |
| [A follower was sent one snapshot after another](one-snapshot-after-another.md) | Fixed |
| [A controller whose only useful follower is very slow settles nothing](only-follower-is-very-slow.md) | Partly fixed |
| [Three replaced directory machines that still ran kept a returning node out](replaced-directory-keeps-a-node-out.md) | Fixed |
| [A directory that was restored on new machines kept its seats for dead ones](backup-keeps-seats-for-dead-machines.md) | Fixed |
| [The feed stopped for good at a transaction whose JSON was too long](feed-stops-at-long-json.md) | Fixed |
| [An audit hung in silence when its work folder's disk was full](audit-hangs-on-a-full-disk.md) | Fixed |
| [A node that suspected itself did so for good](node-suspects-itself.md) | Fixed |
| [A request waited for a date that nobody asked for again](date-that-nobody-asks-for-again.md) | Fixed |
| [Building an index needs the archive](index-needs-the-archive.md) | Fixed |
| [A lane's last answers come over 500 ms after a flood](lane-drains-late.md) | Fixed |
| [A lane's first batches were sealed one after another](widening-batches-seal-in-series.md) | Fixed |
| [Clients that ignore `Retry-After` can fill the HTTP threads](impolite-flood-fills-the-http-threads.md) | Open |
| [Two gaps in the balancer's handling of an overload](two-gaps-in-the-balancer.md) | Open |
| [`send --file` crawls after one overload](large-file-crawls.md) | Fixed |
| [Many objects could not be read at an older cut](many-cold-objects.md) | Fixed |
| [A moved lead drops commits that wait for their time](moved-lead-drops-waiting-commits.md) | Fixed |
| [No page arrives over a modest link](no-page-over-a-modest-link.md) | Fixed |
| [`hopwire list` took a name for a number](list-takes-a-name-for-a-number.md) | Fixed |
| [A replacement that starts late gets no replica](late-replacement-gets-no-replica.md) | Fixed |
| [A split was called overload](split-is-called-overload.md) | Fixed |
| [A gateway waited by its own clock for a deadline that a leap had passed](waits-that-outlast-a-leap.md) | Fixed |
| [A vanished reader kept its streams](vanished-reader-keeps-its-streams.md) | Fixed, at a cost |
| [Two losses during a split stop a controller](two-losses-during-a-split.md) | Fixed |
| [Two losses during a move stop a controller](two-losses-during-a-move.md) | Fixed |
| [A dead replica is never made again on four nodes](dead-replica-is-never-made-again.md) | Fixed |
| [The directory never moves again after a newcomer pauses](directory-never-moves-again.md) | Fixed |
| [A move to a disk that fills never ends](move-to-a-disk-that-fills.md) | Fixed |
| [A drain without force put groups into two regions](drain-gives-up-a-region.md) | Fixed |
| [A replica was sent to disks on which it could not fit](replica-sent-to-a-disk-too-small.md) | Fixed, with limits |
| [A drain beside a nearly full disk never ends](drain-beside-a-full-disk.md) | Fixed |
| [The status gives up a group that can heal](status-gives-up-a-group-that-can-heal.md) | Fixed |
| [An emptied node never found the nodes that had joined](emptied-node-finds-nobody.md) | Fixed |
| [Sound catalogs on nodes that had joined started nothing](sound-catalogs-start-nothing.md) | Fixed |
| [Edited addresses stopped a cluster with nodes that had joined](edited-addresses.md) | Fixed |
| [A power cut just after `PUT /v1/members` stops the cluster until the operator acts](power-cut-after-a-put-stops-the-cluster.md) | Fixed |
| [The documented way to move a founder stops payments](moving-a-founder-stops-payments.md) | Fixed |
| [A move of all machines that is undone at once stops the cluster](moving-back-stops-the-cluster.md) | Fixed |
| [After one move, an emptied node refused every peer and every loan](emptied-node-refuses-all-after-a-move.md) | Partly fixed |
| [A node forgot the cluster's machines with its disk](machines-are-forgotten-with-the-disk.md) | Fixed |
| [A copy with no founder lent its catalog to a real node](copy-with-no-founder-lends.md) | Fixed |
| [A late change of address was taken during an outage](late-address-in-an-outage.md) | Fixed |
| [One late status had a drain refused](drain-refused-for-a-late-status.md) | Fixed |
| [The directory's nodes are not ready at new addresses until the others are told](moved-directory-is-not-ready.md) | Open |
| [One machine that returned from an outage at a new address stopped all five](one-new-address-after-an-outage-stops-all.md) | Fixed |
| [Pages and streams take no detour](pages-take-no-detour.md) | Fixed |
| [A handler that reads at a rolling time starves in a lane](rolling-window-starves.md) | Fixed |
| [Slow uploads failed reads of the archive](slow-uploads-fail-old-reads.md) | Fixed |
| [With a small memory quota, a stream never catches up](small-quota-never-resumes-a-stream.md) | Fixed |
| [256 streams stopped every other call of a Python client](streams-use-up-pythons-places.md) | Fixed |
| [Streams that resumed together starved each other](resuming-streams-starve-each-other.md) | Fixed |
| [A send was turned away by its own launches](turned-away-by-its-own-launches.md) | Fixed |

| Disks, restarts and the rest | Status |
|---|---|
| [A test of the archive's outages left a window between two of them](archive-test-left-a-window.md) | Fixed in the test |
| [A letter's retry can come before its time](retry-comes-before-its-time.md) | Open |
| [Every module that was ever deployed is in a node's memory several times over](old-modules-stay-in-memory.md) | Open |
| [An audit's memory grew with destroyed objects and with versions](audit-outgrows-its-memory.md) | Fixed |
| [A day on which a program did not run stopped the nightly audit of its sum](quiet-day-stops-a-sum.md) | Fixed |
| [A letter's retry could come before its time](retry-comes-before-its-time.md) | Fixed |
| [A date in `Retry-After` was ignored, and a signed id could have full stops](webhooks-depart-from-their-standards.md) | Fixed |
| [A closed standard error aborted a command](closed-standard-error-aborts-a-command.md) | Fixed |
| [A member that was added to a collection's items could not be widened](widening-respells-a-default.md) | Fixed |
| [Splits multiply the cost of old history](splits-multiply-the-cost-of-old-history.md) | Fixed |
| [A leftover `--last-backup` kept a node from starting](leftover-backup-flag-stops-a-node.md) | Fixed |
| [An unreadable sector stopped a start](unreadable-sector-at-a-start.md) | Fixed |
| [The directory kept its decisions while a link was broken](directory-keeps-decisions.md) | Fixed |
| [Sends blamed a healthy directory](directory-blamed-for-a-deployment.md) | Fixed |
| [A paused gateway blamed an object or a controller](paused-gateway-says-contended.md) | Fixed |
| [With a retention of seconds, a new send was called too old](new-send-called-too-old.md) | Fixed, with a limit |
| [A rejoining replica could report a loss where there was none](false-alarm-of-a-loss.md) | Fixed |
| [A lazy global crashed the build](lazy-global-crashes-the-build.md) | Fixed |
| [A repair that was stuck did not say so](stuck-repair-goes-unsaid.md) | Fixed |
| [With two directory machines gone for good, neither could be replaced](two-directory-machines-gone.md) | Fixed |
| [Accepting a loss did nothing where no disk had the start of the log](accepted-loss-with-no-log-left.md) | Fixed |
| [After a power cut with one directory machine dead, issued tokens could not replace it](issued-tokens-refused-after-a-power-cut.md) | Fixed |
| [After an accepted loss, the change feed could not be followed any further](feed-ends-at-an-accepted-loss.md) | Fixed |
| [A directory backup from after a `replace` does not start on three new machines](backup-after-a-replace.md) | Closed by [the restore](../backups.md) |
| [A restore drill that can reach the real cluster stops it](restore-drill-stops-the-real-cluster.md) | Closed by [the restore](../backups.md) |
| [After an accepted loss, the directory and a controller that lacks a machine wait for each other](restore-waits-for-a-replaced-controller-seat.md) | Closed by [the restore](../backups.md) |
| [A node that alone heard an abandoned directory turned the real one away](node-heard-an-abandoned-directory.md) | Closed by [the restore](../backups.md) |
| [Old directory machines that hang stall a later loss](hung-directory-machines-stall-a-later-loss.md) | Closed by [the restore](../backups.md) |
| [At a later loss, an earlier one counts as a lost deployment](idle-losses-count-as-deployments.md) | Closed by [the restore](../backups.md) |
| [After an accepted loss, the directory does not start at new addresses that every node was given](directory-addresses-after-a-loss.md) | Closed by [the restore](../backups.md) |
| [`replace` needs the directory that it is to mend](replace-needs-the-directory.md) | Fixed |
| [The override did nothing for replicas that had started before the directory](override-waits-for-a-provisional-report.md) | Fixed |
| [With very small appends, a gap was filled by one entry in each round trip](gap-filled-one-entry-at-a-time.md) | Fixed |
| [A restart beside a dead replica stops its controller](restart-beside-a-dead-replica.md) | Closed by [granted terms](../granted-terms.md) |
| [A leader that has everything cannot fill two followers](complete-leader-cannot-fill-two-followers.md) | Closed by [granted terms](../granted-terms.md) |
| [A process forgot that it had had its disk all along](second-damaged-place.md) | Fixed |
| [The directory demoted a silent voter in favour of one that had just died](demotion-beside-a-fresh-death.md) | Fixed |
| [An emptied disk beside a damaged log stopped a group that had lost nothing](empty-disk-beside-a-hole.md) | Partly fixed |
| [What an abandoned transfer had left kept the next one out of a full disk](abandoned-transfer-fills-the-disk.md) | Fixed |
| [A split could hold on to a checkpoint that could not be sent](split-holds-a-spoiled-checkpoint.md) | Fixed |
| [An index is not made again across a lost entry](index-across-a-lost-entry.md) | Partly fixed |
| [A peer's sound index did not answer, if its damaged block reached across the asker's checkpoint](damaged-block-across-a-checkpoint.md) | Fixed |
| [One lost entry keeps every new disk empty](lost-entry-keeps-disks-empty.md) | Fixed |
| [A follower waited for ever for a block that its peers did without](follower-stranded-by-lost-history.md) | Partly fixed |
| [An empty replica starts again at every election](filling-restarts-at-elections.md) | Fixed |
| [A full disk ends the node](full-disk.md) | Fixed |
| [A merge of indexes overruns the disk's reserve](merge-overruns-the-reserve.md) | Fixed |
| [A lane goes on writing to a nearly full disk](lane-ignores-a-full-disk.md) | Fixed |
| [A lane that heard nobody kept a busy object reserved](deaf-lane-keeps-its-reservations.md) | Fixed |
| [After a long cut, the directory logged thousands of repeats](directory-logs-every-repeat.md) | Fixed |
| [A test of full disks failed by chance, at its end](test-unmounts-under-its-nodes.md) | Fixed |
| [One nearly full follower stops its controller](one-full-follower.md) | Fixed |
| [A replica whose disk has hung is called ready](hung-disk-is-ready.md) | Fixed |
| [A node that was back from a cut was ready with no seat of time](ready-without-a-seat.md) | Fixed |
| [`revoke` took the directory's quorum for good](revoke-strands-the-directory.md) | Fixed, with a limit |
| [Two replacements at once stranded the directory](two-replacements-at-once.md) | Fixed |
| [`revoke` took a controller's only current replica](revoke-takes-the-only-replica.md) | Fixed |
| [A late `revoke` shut out the machine's replacement](late-revoke.md) | Fixed |
| [`replace` believed a node that was cut off](replace-believes-a-cut-off-node.md) | Fixed |
| [A demoted node is ready as it wakes](demoted-node-wakes-ready.md) | Open |
| [The next `replace` is refused, though the last replacement is ready](next-replace-is-refused.md) | Fixed |
| [A merge of indexes takes memory in proportion to history](merge-memory.md) | Fixed |
| [A replica kept every version that it had run ready to run](old-versions-stay-loaded.md) | Fixed |
| [The audit's memory grows with large objects](audit-memory.md) | Fixed |
| [Overload is called `unreachable`](overload-called-unreachable.md) | Fixed |
| [A link that got longer was taken for a queue](longer-link.md) | Fixed |
| [A read blames a healthy controller](read-blames-a-healthy-controller.md) | Fixed |
| [After an accepted loss in the directory, healthy clocks were blamed](loss-blames-healthy-clocks.md) | Fixed |
| [A drain ended its node if a controller split meanwhile](drain-meets-a-newer-controller.md) | Fixed |
| [A time or span that was too far off crashed the command](far-time-panics.md) | Fixed |
| [The Python client sends after its patience has ended](python-patience.md) | Fixed |
| [The Python client made text too large](python-escapes-text.md) | Fixed |
| [The TypeScript client stopped hearing answers after large sends were rejected](typescript-client-goes-deaf.md) | Fixed |
| [`hopwire test` passes what a cluster turns away](test-command-rules.md) | Fixed |
| [`hopwire chaos` passed a wrong feed](checker-passes-a-wrong-feed.md) | Fixed |
| [The check said "held" of seconds that it could not time](untimed-seconds-pass-for-held.md) | Fixed |
| [The check copied a disk before its node had stopped](check-copies-a-running-disk.md) | Fixed |
| [The check from outside crashed with one controller](check-with-one-controller.md) | Fixed |
| [A lane blamed a healthy controller for a No](lane-misses-the-reasons-of-a-no.md) | Fixed |
| [An idle lane refused a post from memory](lane-refuses-a-lone-post.md) | Fixed |
| [After a flood, a gateway refused sends that came one at a time](lone-send-throttled.md) | Fixed |
| [A query was kept out by its own reservation](query-barred-by-its-own-key.md) | Fixed |
| [One slow rival got a query turned away](query-gives-up-after-one-bookmark.md) | Fixed |
| [Frequent sweeps of a busy object cost its adds a second attempt](sweeps-cost-adds-an-attempt.md) | Open |
| [Landmarks piled up in the directory's log, and every commit waited for them](landmarks-pile-up.md) | Fixed |
| [With tiny appends, a follower hardly caught up](tiny-appends-never-catch-up.md) | Fixed |
| [Several `replace` commands at once lost each other's addresses](replaces-share-a-file.md) | Fixed |
| [A send that met a conflict, and then a leap of time, was told `contended`](leap-after-a-conflict.md) | Fixed |
| [A send that gave up during a leap of time was told `unreachable`](unreachable-during-a-leap.md) | Fixed |
| [History that no replica could read was called unreachable](damage-called-unreachable.md) | Fixed |
| [A node exited if it had no room to make its data directory](no-room-for-the-data-directory.md) | Fixed |
| [The TypeScript client ran out of memory at a long transaction](typescript-dies-at-a-long-answer.md) | Fixed |
| [A later loss that is accepted on empty directory disks leaves no leader](later-accepted-loss-leaves-no-leader.md) | Fixed |
| [A second accepted loss stopped the directory again at a later restart](accepted-loss-stops-again.md) | Closed by [the restore](../backups.md) |
| [The override beside an accepted loss revoked tokens that running nodes still had](override-revokes-tokens.md) | Fixed |
| [A wrong module that was given back blocked every deployment of its program](given-back-module-blocks-deployments.md) | Fixed |
| [After a lost deployment, a read of a kind that does not exist is told to try again](unknown-kinds-after-a-lost-deployment.md) | Closed by [the restore](../backups.md) |
| [A machine that had rightly replaced a seat took itself for replaced](rightful-machine-gives-no-voucher.md) | Fixed |
| [A byte order mark, a CR, a space or a comment made ordinary files and settings fail](files-as-people-save-them.md) | Fixed |
| [The TypeScript client could not reach an IPv6 address](typescript-client-over-ipv6.md) | Fixed |
| [A certificate from the future stayed](certificate-from-the-future-stays.md) | Fixed |
| [A deleted file of a transfer stopped the node](deleted-file-of-a-transfer.md) | Fixed |
| [Disks stayed full after the archive had returned](disks-stay-full-after-the-archive-returns.md) | Fixed |
| [Copies flooded a slow maintainer](copies-flood-the-maintainer.md) | Fixed |
| [The simulator took held messages for a storm](held-messages-trip-the-simulator.md) | Fixed |
| [A leftover `--gone` revoked a healthy machine, and `origin` was not written again](notes-of-a-start-are-lost.md) | Fixed |
| [Notes that hung kept landmarks off a sound disk](hung-notes-stop-the-chores.md) | Fixed |
| [Reads stopped on full disks, and a node could fall silent](reads-stop-on-full-disks.md) | Partly fixed |
| [After splits, one death filled every disk](parts-of-a-split-fill-the-disks.md) | Fixed |
| [Filling a replica spent most of a slow link on resends](resends-fill-a-slow-link.md) | Fixed |
| [A second backup does not take over on a slow S3 server](second-backup-does-not-take-over.md) | Fixed |
| [The benchmark calls a cluster wrong after a leap of time](bench-across-a-leap.md) | Fixed |
| [Restores from S3 gave up on a sound store](restores-from-s3-give-up.md) | Fixed |
| [A time in the year 0 stopped a generated Python client](year-0-in-python.md) | Fixed |
| [Several members' long runs take every thread](long-runs-take-every-thread.md) | Fixed |
| [The checkers knew nothing of stepping aside, or of the balancer's splits](checker-knew-no-stepping-aside.md) | Fixed |
| [A test of long doubts could resend a key that had rightly expired](test-resent-a-key-that-had-expired.md) | Fixed in the test, and its cause reproduced |
| [A job that was paused and resumed at once kept its old rate](quick-resume-keeps-the-old-rate.md) | Fixed |
