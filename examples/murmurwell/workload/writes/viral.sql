-- Other servers report their reactions to the top trending post.
\set n random(1, 1000000000)
UPDATE status_stats SET favourites_count = favourites_count + 1 + :n % 40, reblogs_count = reblogs_count + :n % 9
WHERE status_id = sid(n_statuses());
