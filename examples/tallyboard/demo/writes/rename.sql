UPDATE person SET name = full_name(:n) WHERE id = 1 + :n % people();
