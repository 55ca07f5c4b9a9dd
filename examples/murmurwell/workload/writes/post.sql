\set n random(1, 1000000000)
WITH made AS (
  INSERT INTO statuses (account_id, local, visibility, language, text)
  VALUES (author_of(:n), is_local(author_of(:n)), some_visibility(random()), 'en', prose(:n, 72, 5 + :n % 30)) RETURNING id, account_id
), tagged AS (
  INSERT INTO statuses_tags SELECT some_tag(draw(:n, 73)), id FROM made WHERE :n % 4 = 0
), attached AS (
  INSERT INTO media_attachments (status_id, account_id, file_name) SELECT id, account_id, left(md5(id::text), 16) || '.jpg' FROM made WHERE :n % 5 = 0
)
UPDATE account_stats SET statuses_count = statuses_count + 1, last_status_at = now() WHERE account_id = author_of(:n);
