-- The notes of the largest workspace's all-hands meeting are being typed. They are its most read document.
\set n random(1, 1000000000)
UPDATE document SET body = right(body, 8000) || ' ' || prose(:n, 70, 12), revision = revision + 1, updated_at = now() WHERE id = key_of('d', 0);
