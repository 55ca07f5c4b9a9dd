-- An employee reads their oldest unread message.
\set n random(1, 1000000000)
UPDATE notification SET is_read = true
WHERE id = (SELECT id FROM notification WHERE partner_id = 1 + :n % staff() AND NOT is_read ORDER BY message_id LIMIT 1);
