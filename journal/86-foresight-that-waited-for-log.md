# A large transaction was foreseen only while more log came

`analytic large_transactions::a_large_commit_has_few_pages_read_again` failed once, at a load of 170: the open transaction's rows were never all foreseen.

What a transaction wrote before it was found to be large is sent a part at a time. Steps go on with that when no log comes, but a laggard's leaps did not, and a laggard is not
taken back until all is foreseen. So a query node that fell behind stayed there on an idle cluster. Answers were right, and the commit took longer to read.

A laggard now also leaps to where it is, while there is more to foresee. The old test is unchanged.
`a_table_that_is_behind_is_foreseen_to_the_end_with_no_more_log` starts the query node after the writes, which makes it fall behind every time.
