CREATE INDEX ON listener (household_id);
CREATE INDEX ON pass (network_id);
CREATE INDEX ON show (score DESC);
CREATE INDEX ON episode (show_id, published_at DESC);
CREATE INDEX ON episode (published_at DESC);
CREATE INDEX ON follow (show_id);
CREATE INDEX ON progress (listener_id, heard_at DESC);
CREATE INDEX ON comment (episode_id, posted_at DESC);

VACUUM ANALYZE;
