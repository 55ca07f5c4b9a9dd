UPDATE person SET name = coalesce((SELECT name FROM demo_person d WHERE d.id = person.id), full_name(:n))
WHERE id = 1 + :n % people();
