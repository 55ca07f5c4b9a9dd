\set board random(0, 2)
WITH made AS (INSERT INTO thread (board, author, title) VALUES (:board, 0, 'from the API') RETURNING id)
INSERT INTO reply (thread, body) SELECT id, 'from the API' FROM made;
