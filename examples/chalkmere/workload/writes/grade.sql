-- A teacher's other tool marks a hand-in.
\set n random(1, 1000000000)
UPDATE mark SET score = 30 + :n % 70, marked_at = now() WHERE handin_id = handin_at(task_at(busy_course(:n), 4 + :n / 6 % 2), :n / 12 % 24);
