-- The second district releases its latest marks, or takes them back.
UPDATE mark SET released = NOT released WHERE task_id % 8 = 5 AND course_id IN (SELECT id FROM course WHERE district_id = 2);
