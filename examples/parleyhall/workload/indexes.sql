SET maintenance_work_mem = '1GB';

UPDATE channel SET post_count = p.total, last_post_at = p.latest
FROM (SELECT channel_id, count(*) AS total, max(create_at) AS latest FROM post GROUP BY 1) p WHERE p.channel_id = channel.id;

-- Years of migrations have left an index on most time columns, which few queries use.
CREATE INDEX ON account (update_at);
CREATE INDEX ON account (delete_at);
CREATE INDEX ON channel (create_at);
CREATE INDEX ON channel (delete_at);
CREATE INDEX ON team_member (delete_at);
CREATE INDEX ON post (create_at);
CREATE INDEX ON post (update_at);
CREATE INDEX ON post (delete_at);
CREATE INDEX ON post (pinned);
CREATE INDEX ON presence (status);
CREATE INDEX ON preference (category);
CREATE INDEX ON preference (name);

CREATE UNIQUE INDEX ON account (username);
CREATE INDEX ON team_member (user_id);
CREATE INDEX ON channel (team_id, display_name);
CREATE INDEX ON channel (team_id, kind);
CREATE INDEX ON channel_member (user_id, channel_id, last_viewed_at);
CREATE INDEX ON channel_member (channel_id, user_id); -- repeats the primary key
CREATE INDEX ON post (channel_id, update_at);
CREATE INDEX ON post (channel_id, delete_at, create_at);
CREATE INDEX ON post (root_id, delete_at);            -- most rows have ('', 0)
CREATE INDEX ON post (user_id);
CREATE INDEX ON thread (channel_id, last_reply_at);
CREATE INDEX ON thread_member (user_id);
CREATE INDEX ON thread_member (last_viewed_at);
CREATE INDEX ON reaction (channel_id);
CREATE INDEX ON attachment (post_id);
CREATE INDEX ON attachment (channel_id, create_at);

-- The server's own searches use these. None of them serves ilike.
CREATE INDEX ON account (lower(username) text_pattern_ops);
CREATE INDEX ON account (lower(first_name) text_pattern_ops);
CREATE INDEX ON account (lower(last_name) text_pattern_ops);
CREATE INDEX ON channel (lower(display_name));
CREATE INDEX ON post USING gin (to_tsvector('simple', message));

VACUUM ANALYZE;
