CREATE INDEX ON film (title);
CREATE INDEX ON role (actor_id);
ANALYZE;
