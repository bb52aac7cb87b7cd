memtide_add_library(cli_control
  SOURCES borrower_losses.cpp control_commands.cpp drain_steps.cpp evacuation_plan.cpp move_commands.cpp
          move_losses.cpp reservation_plan.cpp reserve_command.cpp upgrade_command.cpp
  DEPENDS memtide_cli_common memtide_market_auction)
