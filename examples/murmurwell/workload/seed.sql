SET synchronous_commit = off;
SET jit = off;

INSERT INTO accounts
SELECT n, username_of(n),
       CASE WHEN NOT is_local(n) THEN 'server' || 1 + floor(400 * power(draw(n, 10), 2)) || '.example' END,
       initcap(prose(n, 11, 2)), prose(n, 12, floor(1 + 20 * draw(n, 13))::int),
       CASE WHEN draw(n, 14) < 0.4 THEN jsonb_build_array(jsonb_build_object('name', 'Site', 'value', 'https://example.org/' || n)) END,
       draw(n, 15) < 0.08, CASE WHEN n > 20 AND draw(n, 16) < 0.01 THEN time_of(n) END,
       CASE WHEN NOT is_local(n) AND draw(n, 16) > 0.99 THEN time_of(n) END, time_of(n * 30)
FROM generate_series(1 + :part, n_accounts(), :parts) n;

-- These counters are estimates, not counts of the seeded rows.
INSERT INTO account_stats
SELECT n, n, n_statuses() * (sqrt(n::float8 / n_accounts()) - sqrt((n - 1.0)::float8 / n_accounts())),
       n_locals() * least(0.8, 55 * (cbrt(n::float8 / n_accounts()) - cbrt((n - 1.0)::float8 / n_accounts()))), time_of(n_statuses() - n)
FROM generate_series(1 + :part, n_accounts(), :parts) n;

INSERT INTO user_roles SELECT * FROM (VALUES (1, 'Moderator', true), (2, 'Supporter', false)) r WHERE :part = 0;

INSERT INTO users
SELECT 1 + k, local_at(k), CASE WHEN k % 500 = 0 THEN 1 WHEN k % 20 = 0 THEN 2 END, username_of(local_at(k)) || '@example.org', 'en'
FROM generate_series(:part, n_locals() - 1, :parts) k;

INSERT INTO markers
SELECT local_at(k), timeline, 0, time_of(n_statuses() - k)
FROM generate_series(:part, n_locals() - 1, :parts) k, unnest('{home,notifications}'::text[]) timeline;

-- People follow from 20 to 2,000 accounts.
INSERT INTO follows
SELECT DISTINCT ON (a, followee(a, j)) a * 2048 + j, a, followee(a, j), draw(a * 2048 + j, 17) < 0.95,
       time_of(floor(n_statuses() * draw(a * 2048 + j, 18))::bigint)
FROM generate_series(:part, n_locals() - 1, :parts) k, local_at(k) a,
     generate_series(0, least(1999, floor(20 / power(1 - draw(a, 19), 0.7)))::int) j
WHERE followee(a, j) <> a ORDER BY a, followee(a, j), j;

INSERT INTO blocks
SELECT DISTINCT ON (a, b) a * 512 + j, a, b
FROM generate_series(1 + :part, n_accounts(), :parts) a, generate_series(1, least(500, floor(0.6 / power(1 - draw(a, 20), 0.7)))::int) j,
     LATERAL (SELECT 1 + floor(n_accounts() * draw(a * 512 + j, 21))::bigint AS b) t
WHERE a <> b ORDER BY a, b, j;

INSERT INTO mutes
SELECT DISTINCT ON (a, b) a * 512 + j, a, b
FROM generate_series(:part, n_locals() - 1, :parts) k, local_at(k) a,
     generate_series(1, least(500, floor(0.8 / power(1 - draw(a, 22), 0.7)))::int) j, poster(draw(a * 512 + j, 23)) b
WHERE a <> b ORDER BY a, b, j;

INSERT INTO lists
SELECT local_at(k), local_at(k), initcap(word(draw(k, 24))) FROM generate_series(:part, n_locals() - 1, :parts) k WHERE k % 4 = 0;

INSERT INTO list_accounts
SELECT DISTINCT ON (a, followee(a, j)) a * 16 + j, a, followee(a, j)
FROM generate_series(:part, n_locals() - 1, :parts) k, local_at(k) a, generate_series(0, 11) j
WHERE k % 4 = 0 ORDER BY a, followee(a, j), j;

INSERT INTO tags
SELECT n, word(sqrt(draw(n, 25))) || n, CASE WHEN draw(n, 26) < 0.6 THEN draw(n, 26) < 0.55 END,
       CASE WHEN n <= 500 THEN 1000 * draw(n, 27) / n END
FROM generate_series(1 + :part, n_tags(), :parts) n;

INSERT INTO statuses
SELECT sid(n), author_of(n), CASE WHEN n % 20 BETWEEN 11 AND 16 THEN sid(parent_of(n)) END, CASE WHEN n % 20 > 16 THEN sid(parent_of(n)) END,
       CASE WHEN n % 1000 = 0 OR n % 20 > 16 THEN 0 ELSE some_visibility(draw(n, 28)) END, is_local(author_of(n)),
       ('{en,en,en,en,de,fr,ja,NULL}'::text[])[1 + floor(8 * draw(author_of(n), 29))],
       CASE WHEN n % 20 > 16 THEN '' ELSE prose(n, 30, 4 + floor(50 * power(draw(n, 31), 3))::int) END, time_of(n),
       CASE WHEN draw(n, 32) < 0.03 THEN time_of(n + 20) END, CASE WHEN draw(n, 32) > 0.98 AND n % 1000 <> 0 THEN time_of(n + 50) END
FROM generate_series(1 + :part, n_statuses(), :parts) n;

INSERT INTO status_stats
SELECT n, sid(n), favourites_of(n) / 3, favourites_of(n) / 5, favourites_of(n)
FROM generate_series(1 + :part, n_statuses(), :parts) n WHERE favourites_of(n) > 0;

INSERT INTO status_trends
SELECT 1 + k, sid(n_statuses() - 1000 * k), 1000.0 / (1 + k), k % 7 <> 6 FROM generate_series(:part, 13, :parts) k;

INSERT INTO media_attachments
SELECT n * 4 + k, sid(n), author_of(n), left(md5((n * 4 + k)::text), 16) || '.jpg', CASE WHEN draw(n, 33) < 0.6 THEN prose(n + k, 34, 8) END
FROM generate_series(1 + :part, n_statuses(), :parts) n, generate_series(0, 3) k
WHERE n % 20 <= 10 AND draw(n, 35) < 0.2 / (1 + 3 * k);

INSERT INTO mentions
SELECT n, sid(n), author_of(parent_of(n)) FROM generate_series(1 + :part, n_statuses(), :parts) n WHERE n % 20 BETWEEN 11 AND 16;

INSERT INTO statuses_tags
SELECT DISTINCT some_tag(draw(n * 3 + k, 36)), sid(n)
FROM generate_series(1 + :part, n_statuses(), :parts) n, generate_series(0, 2) k
WHERE n % 20 <= 10 AND draw(n, 37) < 0.2 / (1 + k);

INSERT INTO favourites
SELECT n * 2048 + k, fan_of(n, k), sid(n), time_of(n + k)
FROM generate_series(1 + :part, n_statuses(), :parts) n, generate_series(1, least(2000, favourites_of(n))) k;

INSERT INTO bookmarks
SELECT fan_of(n, 1), sid(n), time_of(n + 5) FROM generate_series(1 + :part, n_statuses(), :parts) n WHERE n % 20 = 3;

INSERT INTO polls
SELECT n, sid(n * 100), jsonb_build_array(word(draw(n, 38)), word(draw(n, 39)), 'Show results'), 1 + n % 12
FROM generate_series(1 + :part, n_statuses() / 100, :parts) n;

INSERT INTO poll_votes
SELECT n * 16 + k, n, fan_of(n, k), floor(3 * draw(n * 16 + k, 40))
FROM generate_series(1 + :part, n_statuses() / 100, :parts) n, generate_series(0, (n % 12)::int) k;

INSERT INTO notifications
SELECT n * 2048 + k, author_of(n), fan_of(n, k), 'favourite', 'Favourite', n * 2048 + k, time_of(n + k)
FROM generate_series(1 + :part, n_statuses(), :parts) n, generate_series(1, least(2000, favourites_of(n))) k
WHERE is_local(author_of(n))
UNION ALL
SELECT n * 2048, author_of(parent_of(n)), author_of(n), CASE WHEN n % 20 > 16 THEN 'reblog' ELSE 'mention' END, 'Status', sid(n), time_of(n)
FROM generate_series(1 + :part, n_statuses(), :parts) n
WHERE n % 20 > 10 AND is_local(author_of(parent_of(n)));

INSERT INTO announcements
SELECT n, prose(n, 41, 30), n % 4 = 0, time_of(n * n_statuses() / 12) FROM generate_series(1 + :part, 12, :parts) n;

INSERT INTO reports
SELECT n, local_at(n * 31), poster(draw(n, 42)), prose(n, 43, 10), CASE WHEN draw(n, 44) < 0.95 THEN time_of(n * 300 + 200) END, time_of(n * 300),
       CASE WHEN n % 3 = 0 THEN 'other' ELSE 'spam' END
FROM generate_series(1 + :part, n_statuses() / 300, :parts) n;
