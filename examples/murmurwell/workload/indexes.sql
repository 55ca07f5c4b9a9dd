SET maintenance_work_mem = '1GB';

-- What Rails migrations make: an index for each reference, and a unique one for each pair.
CREATE UNIQUE INDEX ON accounts (lower(username), coalesce(lower(domain), ''));
CREATE INDEX ON accounts (domain, id);
CREATE UNIQUE INDEX ON account_stats (account_id);
CREATE UNIQUE INDEX ON users (email);
CREATE INDEX ON users (account_id);
CREATE INDEX ON users (role_id) WHERE role_id IS NOT NULL;
CREATE UNIQUE INDEX ON follows (account_id, target_account_id);
CREATE INDEX ON follows (target_account_id);
CREATE UNIQUE INDEX ON blocks (account_id, target_account_id);
CREATE INDEX ON blocks (target_account_id);
CREATE UNIQUE INDEX ON mutes (account_id, target_account_id);
CREATE INDEX ON mutes (target_account_id);
CREATE INDEX ON lists (account_id);
CREATE UNIQUE INDEX ON list_accounts (account_id, list_id);
CREATE INDEX ON list_accounts (list_id, account_id);
CREATE INDEX ON statuses (in_reply_to_id) WHERE in_reply_to_id IS NOT NULL;
CREATE INDEX ON statuses (reblog_of_id, account_id);
CREATE INDEX ON statuses (deleted_at) WHERE deleted_at IS NOT NULL;
CREATE UNIQUE INDEX ON status_stats (status_id);
CREATE UNIQUE INDEX ON status_trends (status_id);
CREATE INDEX ON media_attachments (status_id);
CREATE INDEX ON media_attachments (account_id, status_id DESC);
CREATE UNIQUE INDEX ON mentions (account_id, status_id);
CREATE INDEX ON mentions (status_id);
CREATE UNIQUE INDEX ON tags (lower(name));
CREATE INDEX ON statuses_tags (status_id);
CREATE UNIQUE INDEX ON favourites (account_id, status_id);
CREATE INDEX ON favourites (status_id);
CREATE INDEX ON bookmarks (status_id);
CREATE INDEX ON polls (status_id);
CREATE INDEX ON poll_votes (poll_id);
CREATE INDEX ON poll_votes (account_id);
CREATE INDEX ON notifications (activity_id, activity_type);
CREATE INDEX ON notifications (from_account_id);
CREATE INDEX ON reports (account_id);
CREATE INDEX ON reports (target_account_id);

-- The three that a developer wrote by hand, for profiles, the local timeline and notifications.
CREATE INDEX ON statuses (account_id, id DESC, visibility) WHERE deleted_at IS NULL;
CREATE INDEX ON statuses (id DESC, account_id) WHERE local AND deleted_at IS NULL AND visibility = 0 AND reblog_of_id IS NULL;
CREATE INDEX ON notifications (account_id, id DESC, type);

VACUUM ANALYZE;
