CREATE INDEX ON seat (person_id);
CREATE INDEX ON project (firm_id);
CREATE INDEX ON member (person_id);
CREATE INDEX ON ban (person_id);
CREATE INDEX ON task (firm_id, status);
CREATE INDEX ON task (project_id, touched_at DESC);
CREATE INDEX ON task (owner_id);
CREATE INDEX ON entry (firm_id);
CREATE INDEX ON entry (task_id);
CREATE INDEX ON post (firm_id);
CREATE INDEX ON post (project_id);
CREATE INDEX ON folder (team_id);
CREATE INDEX ON file (firm_id);
CREATE INDEX ON file (folder_id);
CREATE INDEX ON expense (firm_id, team_id);
CREATE INDEX ON expense (person_id);

VACUUM ANALYZE;
