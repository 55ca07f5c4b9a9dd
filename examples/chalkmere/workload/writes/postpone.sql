-- A task gets another day.
\set n random(1, 1000000000)
UPDATE task SET due_at = due_at + interval '1 day' WHERE id = task_at(busy_course(:n), 4 + :n / 6 % 4);
