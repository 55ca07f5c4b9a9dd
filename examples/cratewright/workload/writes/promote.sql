-- Makes a member of staff an admin, or gives them their usual role back.
\set n random(1, 1000000000)
UPDATE store_user SET role_id = key('role', s, CASE WHEN role_id = key('role', s, 0) THEN role_of(:n % staff(s)) ELSE 0 END)
FROM store_at(draw(:n, 70)) s WHERE store_id = store_key(s) AND user_id = key('user', s, :n % staff(s));
