# A prepared restore did not miss a lost segment

**Status.** Fixed.

**Found by.** Reading the code for copies that are trusted unseen.

**How it showed.** A store was made from an image with no error, though the archive had lost one of its segments. `prepare` and `restore --prepared` both rest on that, so the new cluster would lack that history.

**Cause.** Only the files that a vote needs were fetched. The rest were trusted because they had read back when they were uploaded.

**Fix.** `load_image` reads the table of contents of every file that stays in the archive. That finds one that is missing, short or another's. To read them whole would make it a full restore, so damage within a file is still left to the audit.

**Cost.** One small read for each segment and index, 32 at a time for each controller. So a prepared restore's time now grows a little with history. Not measured.

**Test.** `a_store_goes_on_from_an_image_and_fetches_none_of_its_segments`, in `storage`.
