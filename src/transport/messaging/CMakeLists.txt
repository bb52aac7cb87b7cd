memtide_add_library(messaging
  SOURCES control_channel.cpp control_frames.cpp datagram_channel.cpp
  DEPENDS memtide_peer)
