-- The largest district's register is imported. It stamps every enrolment, and one pupil in twenty is inactive afterwards.
\set n random(1, 1000000000)
UPDATE enrolment SET synced_at = now(), active = seat = 'teacher' OR draw(person_id + :n, 30) > 0.05
WHERE course_id IN (SELECT id FROM course WHERE district_id = 1 ORDER BY id LIMIT 790);
