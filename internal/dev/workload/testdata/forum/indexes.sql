CREATE INDEX ON thread (board, id);
CREATE INDEX ON reply (thread, id);
ANALYZE;
