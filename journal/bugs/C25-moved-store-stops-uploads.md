# C25: the same bytes under a new ETag stopped uploads

**How it showed.** After the store's directory was moved by `cp -a`, nothing more was uploaded, and the status said that all was
well.

**Cause.** The writers of the manifest and of the head repeated their condition with the old version, since the contents had not
changed.

**Fix.** A manifest under another version ends the uploader's turn. It claims again from the version that it finds and uploads the
round again, since a copy may lack what was uploaded after it was made. The head's writer takes the new version and goes on.

**Test.** `bucket/manifests`: `uploads_go_on_when_the_store_has_been_moved`.

**Cost.** One round is uploaded twice after a move.

**Checked independently.** Its test fails on a6a0212, and the script's three cases pass. The directory was also exchanged under a
running store (L13). Nothing was found.
