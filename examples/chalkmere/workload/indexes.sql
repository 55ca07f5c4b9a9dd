SET maintenance_work_mem = '512MB';

CREATE INDEX ON guardian (pupil_id);
CREATE INDEX ON course (district_id);
CREATE INDEX ON enrolment (person_id);
CREATE INDEX ON task (course_id, due_at);
CREATE INDEX ON handin (task_id);
CREATE INDEX ON handin (course_id, changed_at DESC);
CREATE INDEX ON handin (pupil_id, changed_at DESC);
CREATE INDEX ON mark (course_id, task_id);
CREATE INDEX ON mark (pupil_id, marked_at DESC);
CREATE INDEX ON post (course_id, made_at DESC);

VACUUM ANALYZE;
