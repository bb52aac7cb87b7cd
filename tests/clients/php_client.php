<?php
// Usage: php_client.php write|read text|binary HOST PORT. Prints what it has read as JSON.
[, $phase, $protocol, $host, $port] = $argv;

$client = new Memcached();
$client->setOption(Memcached::OPT_BINARY_PROTOCOL, $protocol === 'binary');
$client->setOption(Memcached::OPT_TCP_NODELAY, true);
$client->addServer($host, (int)$port);

ini_set('session.save_handler', 'memcached');
ini_set('session.save_path', "$host:$port");
ini_set('session.use_cookies', '0');
ini_set('memcached.sess_binary_protocol', $protocol === 'binary' ? '1' : '0');
session_id('customer7');
session_start() or exit(1);

$items = [];
foreach (range(0, 199) as $index) {
    $items["item:$index"] = ['index' => $index];
}

if ($phase === 'write') {
    $_SESSION['cart'] = ['book' => 2];
    $result = ['is_stored' => $client->setMulti($items + ['counter' => 41])];
} else {
    $token = $client->get('item:0', null, Memcached::GET_EXTENDED)['cas'];
    $result = [
        'session' => $_SESSION,
        'has_all_items' => $client->getMulti([...array_keys($items), 'absent']) == $items,
        'counter' => $client->increment('counter'),
        'cas' => [$client->cas($token, 'item:0', 'swapped'), $client->cas($token, 'item:0', 'late')],
        'add' => $client->add('item:1', 'ignored'),
        'touch' => $client->touch('item:2', 100),
        'delete' => [$client->delete('item:3'), $client->delete('item:3')],
    ];
}
session_write_close() or exit(1);
echo json_encode($result);
