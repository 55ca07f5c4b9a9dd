-- Most heartbeats move only the time. One in five changes the status too.
\set n random(1, 1000000000)
UPDATE presence
SET last_activity_at = millis(),
    status = CASE WHEN draw(:n, 74) > 0.2 THEN status WHEN status = 'online' THEN 'away' ELSE 'online' END
WHERE user_id = key_of('u', :n % users());
